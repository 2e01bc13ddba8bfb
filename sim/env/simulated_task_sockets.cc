#include "sim/env/simulated_task_sockets.h"

#include <deque>

#include "base/probe.h"
#include "sim/env/sampling.h"
#include "sync/channel_memory.h"

namespace floe::sim {
namespace {

constexpr Duration kSocketAcceptInterval = 20ms;
constexpr int kSocketAcceptAttemptCount = 100;

}  // namespace

struct TaskSocketFabric::Connection {
  struct Record {
    ChannelSocket::RecordHeader header;
    std::vector<std::byte> payload;
    TimePoint arrival_time;
    bool is_corrupt = false;
  };

  struct End {
    NodeId node;
    /// What it has sent and the other end has not received.
    std::deque<Record> records;
    bool is_closed = false;
    /// Nothing more arrives from it, not even that it has closed.
    bool is_silent = false;
    /// Null unless a task has it.
    Function<void(Duration delay)> schedule_event;
  };

  std::array<End, 2> ends;
  Duration max_delay;
  size_t max_record_count;
  double fault_probability;
  bool is_reset = false;
};

class TaskSocketFabric::Endpoint final : public ChannelSocket, public AsyncScope {
 public:
  Endpoint(TaskSocketFabric& fabric, std::shared_ptr<Connection> connection, size_t end_index)
      : fabric_(fabric),
        connection_(std::move(connection)),
        own_end_(connection_->ends[end_index]),
        peer_end_(connection_->ends[1 - end_index]) {}
  ~Endpoint() override {
    own_end_.is_closed = true;
    own_end_.schedule_event = nullptr;
    // Closing a socket with unread bytes resets it.
    connection_->is_reset = connection_->is_reset || (!peer_end_.records.empty() && !own_end_.is_silent);
  }

  void set_observer(Clock& clock, Callback on_event) {
    on_event_ = std::move(on_event);
    own_end_.schedule_event = [this, &clock](Duration delay) { clock.schedule(delay, guard([this] { on_event_(); })); };
    own_end_.schedule_event(connection_->max_delay);
  }

  State get_state() const override { return state_; }
  int get_descriptor() const override { return -1; }

  bool flush() override {
    if (output_ && state_ == State::kOpen && connection_->is_reset) {
      state_ = State::kClosed;
    }
    if (output_ && state_ == State::kOpen && own_end_.records.size() < connection_->max_record_count) {
      transmit_record(*std::exchange(output_, std::nullopt));
    }
    return !output_ && state_ == State::kOpen;
  }

  void send_record(const RecordHeader& header, std::span<const std::byte> payload) override {
    FLOE_CHECK(!output_, "the record at offset {} was sent before the previous one had left", header.offset);
    output_.emplace(Connection::Record{header, {payload.begin(), payload.end()}});
    if (!flush()) {
      count_probe<"sim.task_socket_blocked">();
    }
  }

  bool receive_bytes() override {
    if (state_ != State::kOpen || peer_end_.is_silent || !fabric_.has_path_(peer_end_.node, own_end_.node)) {
      return false;
    }
    std::deque<Connection::Record>& records = peer_end_.records;
    if (connection_->is_reset || (peer_end_.is_closed && records.empty())) {
      state_ = State::kClosed;
      return false;
    }
    if (records.size() == connection_->max_record_count && has_arrived_record() && peer_end_.schedule_event) {
      peer_end_.schedule_event(connection_->max_delay);
    }
    for (; has_arrived_record(); records.pop_front()) {
      input_.push_back(std::move(records.front()));
    }
    return !input_.empty();
  }

  std::optional<RecordHeader> open_record(std::span<std::byte> ring) override {
    if (input_.empty() || state_ == State::kCorrupt) {
      return std::nullopt;
    }
    const Connection::Record record = std::move(input_.front());
    input_.pop_front();
    if (record.is_corrupt) {
      count_probe<"sim.task_socket_corrupt">();
      std::ranges::fill(ring, std::byte{0xcc});
      state_ = State::kCorrupt;
      return std::nullopt;
    }
    const std::span<std::byte> destination = ChannelMemory::get_part(ring, record.header.offset, record.header.size);
    FLOE_CHECK(destination.size() == record.payload.size(), "the record at offset {} wraps", record.header.offset);
    std::ranges::copy(record.payload, destination.begin());
    return record.header;
  }

 private:
  bool has_arrived_record() const {
    return !peer_end_.records.empty() && peer_end_.records.front().arrival_time <= fabric_.scheduler_.now();
  }

  void transmit_record(Connection::Record record) {
    if (draw_chance(fabric_.random_, connection_->fault_probability)) {
      *draw_one_of(fabric_.random_, {&connection_->is_reset, &own_end_.is_silent, &record.is_corrupt}) = true;
    }
    const Duration delay = draw_duration(fabric_.random_, connection_->max_delay);
    record.arrival_time = fabric_.scheduler_.now() + delay;
    own_end_.records.push_back(std::move(record));
    if (peer_end_.schedule_event) {
      peer_end_.schedule_event(delay);
    }
  }

  TaskSocketFabric& fabric_;
  std::shared_ptr<Connection> connection_;
  Connection::End& own_end_;
  Connection::End& peer_end_;
  State state_ = State::kOpen;
  Callback on_event_;
  std::optional<Connection::Record> output_;
  std::deque<Connection::Record> input_;
};

struct TaskSocketFabric::Offer : TaskSocket {
  /// Null once a task has taken it.
  std::unique_ptr<Endpoint> endpoint;
};

Future<std::shared_ptr<TaskSocket>> TaskSocketFabric::open_socket(NodeId self, Clock& clock, NodeId peer,
                                                                  uint64_t socket_id) {
  const Key key(self, socket_id);
  std::shared_ptr<Offer> offer;
  if (self < peer) {
    co_await sleep_for(clock, draw_duration(random_, kSocketAcceptInterval));
    if (has_path_(self, peer) && has_path_(peer, self)) {
      const auto connection = std::make_shared<Connection>();
      connection->ends[0].node = self;
      connection->ends[1].node = peer;
      connection->max_delay = draw_one_of<Duration>(random_, {20us, 200us, 5ms});
      connection->max_record_count = draw_one_of<size_t>(random_, {1, 4, 1000});
      connection->fault_probability = draw_one_of(random_, {0.0, 0.002, 0.03});
      offer = std::make_shared<Offer>();
      offer->endpoint = std::make_unique<Endpoint>(*this, connection, 0);
      std::shared_ptr<Offer>& accepted = accepted_offers_[Key(peer, socket_id)] = std::make_shared<Offer>();
      accepted->endpoint = std::make_unique<Endpoint>(*this, connection, 1);
    }
  } else {
    for (int count = 0; count < kSocketAcceptAttemptCount && !accepted_offers_.contains(key); ++count) {
      co_await sleep_for(clock, kSocketAcceptInterval);
    }
    if (auto accepted = accepted_offers_.extract(key)) {
      offer = std::move(accepted.mapped());
    }
  }
  if (!offer) {
    co_return make_error(ErrorCode::kTimeout, "task socket {} to node {} has not opened", socket_id, peer);
  }
  opened_offers_[key] = offer;
  co_return std::shared_ptr<TaskSocket>(offer);
}

std::unique_ptr<ChannelSocket> TaskSocketFabric::take_socket(NodeId self, Clock& clock, uint64_t socket_id,
                                                             Callback on_event) {
  const auto found = opened_offers_.extract({self, socket_id});
  const std::shared_ptr<Offer> offer = found ? found.mapped().lock() : nullptr;
  if (!offer) {
    return nullptr;
  }
  count_probe<"sim.task_socket_taken">();
  offer->endpoint->set_observer(clock, std::move(on_event));
  return std::move(offer->endpoint);
}

void TaskSocketFabric::stop_node(NodeId node) {
  std::erase_if(accepted_offers_, [node](const auto& entry) { return entry.first.first == node; });
}

}  // namespace floe::sim
