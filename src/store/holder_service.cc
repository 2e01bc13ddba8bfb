#include "store/holder_service.h"

#include "base/probe.h"

namespace floe::store {
namespace {

constexpr uint64_t kMaxRelayedBytes = uint64_t{64} << 20;
/// The time constant of the mean arrival rate.
constexpr Duration kLoadPeriod = 250ms;
/// The fragments of a flush that progresses arrive within this time of each other.
constexpr Duration kMaxFragmentGap = 1s;
/// A read is answered within this time, which is well below the reader's timeout.
constexpr Duration kMaxReplyDelay = 5s;
/// A read that has begun outlasts a hang of the disk until it has this age.
constexpr Duration kMaxHungReadTime = 10s;
constexpr Duration kDeferredReadLifetime = 15s;

}  // namespace

HolderService::HolderService(wire::Messenger& messenger, HolderClient& client, ComputePool& compute,
                             const Placement& placement, FragmentStorage& storage, const WriteWindow& window)
    : client_(client),
      compute_(compute),
      placement_(placement),
      storage_(storage),
      window_(window),
      generation_(messenger.get_generation()),
      reads_(client.get_clock(), [&storage] { return storage.get_write_rate(); }),
      received_bytes_(kLoadPeriod) {
  messenger.serve<wire::PingHolderRequestT>(
      [this](NodeId sender, auto /*request*/) { return Future<wire::HolderReplyT>(make_reply(sender, 0s)); });
  messenger.serve<wire::WithPayload<wire::WriteFragmentRequestT>>(
      [this](NodeId /*sender*/, auto request) { return write_fragment(std::move(request)); });
  messenger.serve<ScatterRequest>([this](NodeId /*sender*/, auto request) { return relay_stripe(std::move(request)); });
  messenger.serve<wire::ReadFragmentRequestT>(
      [this](NodeId sender, auto request) { return serve_read(sender, request); });
  messenger.receive<wire::ExpediteReadsT>(
      [this](NodeId sender, const wire::ExpediteReadsT& message) { reads_.expedite_reads(sender, message.stripe_id); });
}

wire::HolderReplyT HolderService::make_reply(NodeId writer, Duration disk_latency) const {
  const auto own = backlog_by_writer_.find(writer);
  const uint64_t backlog_bytes = storage_.get_backlog_bytes();
  const uint64_t own_bytes = own == backlog_by_writer_.end() ? 0 : std::min(own->second, backlog_bytes);
  const TimePoint now = client_.get_clock().now();
  const double submitted_count = client_.get_submitted_pages().get_value(now);
  const double load = received_bytes_.get_value(now) / to_seconds(kLoadPeriod) / storage_.get_write_rate();
  return {.status = {storage_.get_write_rate(), backlog_bytes - own_bytes, storage_.get_free_bytes(),
                     storage_.get_capacity_bytes(), window_.get_in_flight_bytes() != 0,
                     static_cast<uint16_t>(std::min<double>(100 * load, UINT16_MAX)),
                     static_cast<uint32_t>(std::min<uint64_t>(window_.get_pending_bytes() / kPageSize, UINT32_MAX)),
                     static_cast<uint16_t>(storage_.get_batch_duration() / 1ms), storage_.is_reclaiming(),
                     static_cast<uint32_t>(std::min<double>(submitted_count, UINT32_MAX))},
          .disk_seconds = to_seconds(disk_latency)};
}

Result<> HolderService::check_layout(const wire::Location& stripe, uint64_t layout_version) const {
  if (placement_.version == 0) {
    return make_error(ErrorCode::kUnavailable, "node {} has no placement map yet", client_.get_self());
  }
  const uint32_t set_index = get_set_index(stripe);
  if (set_index < placement_.sets.size() && layout_version < placement_.sets[set_index].back().version) {
    count_probe<"store.old_layout_refused">();
    return make_error(ErrorCode::kConflict, "stripe {:#x} is for layout {}, but node {} has map {}", stripe.stripe(),
                      layout_version, client_.get_self(), placement_.version);
  }
  return Ok{};
}

Future<wire::HolderReplyT> HolderService::write_fragment(wire::WithPayload<wire::WriteFragmentRequestT> request) {
  const wire::FragmentId id = request.message.id;
  const uint64_t layout_version = request.message.layout_version;
  Blocks blocks{std::move(request.payload), std::move(request.message.checksums)};
  co_await validate_fragment_id(id);
  const size_t unchecked_size = request.page_checksums.empty() ? blocks.bytes.size() : 0;
  auto verify = [id, blocks, page_checksums = std::move(request.page_checksums)] {
    return verify_blocks(id, get_all_blocks(id), blocks, page_checksums);
  };
  co_await compute_.run_if_large<Ok>(unchecked_size, std::move(verify));
  co_await check_layout(id.stripe(), layout_version);

  const NodeId writer = get_writer(id.stripe().stripe());
  const uint64_t size = blocks.bytes.size();
  const TimePoint start = client_.get_clock().now();
  received_bytes_.add_term(start, static_cast<double>(size));
  last_write_time_ = start;
  backlog_by_writer_[writer] += size;
  const Result<> result = co_await storage_.append_fragment(id, std::move(blocks), layout_version).as_result();
  backlog_by_writer_[writer] -= size;
  if (backlog_by_writer_[writer] == 0) {
    backlog_by_writer_.erase(writer);
  }
  co_await result;
  co_await check_layout(id.stripe(), layout_version);
  co_return make_reply(writer, client_.get_clock().now() - start);
}

Future<wire::ScatterReportT> HolderService::relay_stripe(ScatterRequest request) {
  if (relayed_bytes_ >= kMaxRelayedBytes) {
    co_return make_error(ErrorCode::kUnavailable, "node {} is relaying {} bytes", client_.get_self(), relayed_bytes_);
  }
  const uint64_t size = request.payload.size();
  relayed_bytes_ += size;
  Result<wire::ScatterReportT> report = co_await encode_and_scatter(std::move(request)).as_result();
  relayed_bytes_ -= size;
  co_return std::move(report);
}

Future<wire::ScatterReportT> HolderService::encode_and_scatter(ScatterRequest request) {
  const wire::ScatterStripeRequestT message = request.message;
  const uint64_t size = request.payload.size();
  auto encode = [request = std::move(request)] { return encode_relayed_stripe(request); };
  std::vector<Blocks> fragments = co_await compute_.run_if_large<std::vector<Blocks>>(size, std::move(encode));
  co_return co_await scatter_stripe(client_, generation_, message, std::move(fragments));
}

Result<> HolderService::check_read_admission() const {
  if (storage_.get_disk().are_reads_hung()) {
    return make_error(ErrorCode::kUnavailable, "the disk of node {} hangs", client_.get_self());
  }
  if (are_reads_paused_ && client_.get_clock().now() - last_write_time_ < kMaxFragmentGap) {
    return make_error(ErrorCode::kBusy, "node {} is storing a freeze", client_.get_self());
  }
  return Ok{};
}

Result<> HolderService::check_presence(const wire::ReadFragmentRequestT& request) const {
  if (storage_.get_index().contains(get_key(request.id))) {
    return Ok{};
  }
  if (request.map_version < placement_.version) {
    return make_error(ErrorCode::kConflict, "{} is missing, and placement map {} supersedes the reader's map {}",
                      describe_fragment(request.id), placement_.version, request.map_version);
  }
  return make_error(ErrorCode::kNotFound, "{} is missing", describe_fragment(request.id));
}

Future<HolderService::ReadReply> HolderService::serve_read(NodeId reader, wire::ReadFragmentRequestT request) {
  const ReadKey key(reader, get_key(request.id), request.first_block, request.block_count, request.is_background);
  Clock& clock = client_.get_clock();
  std::shared_ptr<Read> read;
  if (const auto deferred = deferred_reads_.lower_bound(std::pair(key, 0));
      deferred != deferred_reads_.end() && deferred->first.first == key) {
    read = std::move(deferred->second);
    deferred_reads_.erase(deferred);
  } else {
    read = std::make_shared<Read>();
    read->start_time = clock.now();
    auto ended = std::make_shared<Condition>();
    read->ended = ended;
    read_fragment(reader, request).then([read, ended = std::move(ended)](Result<ReadReply> result) {
      read->result = std::move(result);
      ended->notify_all();
    });
  }
  if (!read->result) {
    Future<> end = read->ended.lock()->wait();
    co_await with_timeout(clock, std::move(end), kMaxReplyDelay).as_result();
  }
  if (read->result) {
    co_return std::move(*read->result);
  }
  if (storage_.get_disk().are_reads_hung() && clock.now() - read->start_time >= kMaxHungReadTime) {
    co_await check_read_admission();
  }
  count_probe<"store.deferred_read">();
  defer_read(key, std::move(read)).detach();
  co_return make_error(ErrorCode::kBusy, "node {} has a long queue of reads", client_.get_self());
}

Future<> HolderService::defer_read(ReadKey key, std::shared_ptr<Read> read) {
  const uint64_t deferral_id = ++deferral_count_;
  deferred_reads_.emplace(std::pair(key, deferral_id), std::move(read));
  co_await sleep_for(client_.get_clock(), kDeferredReadLifetime);
  deferred_reads_.erase(std::pair(key, deferral_id));
  co_return Ok{};
}

Future<HolderService::ReadReply> HolderService::read_fragment(NodeId reader, wire::ReadFragmentRequestT request) {
  co_await validate_fragment_id(request.id);
  co_await check_presence(request);  // Before the queue, so that the reader soon turns to another holder.
  if (storage_.get_disk().are_reads_hung()) {
    co_await check_read_admission();
  }
  last_read_time_ = client_.get_clock().now();
  if (!request.is_background) {
    storage_.record_foreground_read();
  }
  const BlockRange range{request.first_block, request.block_count};
  const uint64_t byte_count = uint64_t{std::min(range.count, kMaxStripePageCount)} * kPageSize;
  // Read-ahead takes whole fragments, so a shorter read is probably for a fault.
  const ReadScheduler::Flow flow{reader, range.count < get_all_blocks(request.id).count};
  co_await reads_.admit_read(request.is_background ? ReadScheduler::kBackground : flow, request.id.stripe().stripe(),
                             byte_count);
  const Result<> admission = check_read_admission();
  Future<Blocks> read = admission ? storage_.read_blocks(request.id, range) : Future<Blocks>(admission.error());
  Result<Blocks> blocks = co_await read.as_result();
  reads_.finish_read(byte_count);
  if (!blocks) {
    co_await check_presence(request);
    co_return blocks.error();
  }
  ReadReply reply{.payload = std::move(blocks->bytes)};
  reply.message.checksums = std::move(blocks->checksums);
  co_return std::move(reply);
}

}  // namespace floe::store
