#include "sim/env/simulated_mapping.h"

#include <algorithm>
#include <cstring>

#include "sim/env/sampling.h"

namespace floe::sim {
namespace {

Error make_detached_error(ClientId client) {
  return make_error(ErrorCode::kRolledBack, "SIGBUS: client {} is not attached to the current generation", client);
}

}  // namespace

SimulatedMapping::SimulatedMapping(MachineClock& clock, uint64_t seed, MappingOptions options)
    : clock_(clock), random_(seed), options_(options) {}

void SimulatedMapping::reset(Generation generation) {
  while (!clients_.empty()) {
    detach_client(clients_.begin()->first);
  }
  if (frames_.size() > options_.slice_page_count) {
    reset_end_time_ = clock_.now() + frames_.size() * options_.freeing_time;
  }
  frames_.clear();
  generation_ = generation;
  ++reset_count_;
  lease_expiry_ = {};
  lease_changed_.notify_all();
}

Future<> SimulatedMapping::wait_for_reset() {
  return clock_.now() < reset_end_time_ ? sleep_for(clock_, reset_end_time_ - clock_.now()) : Future<>(Ok{});
}

Future<> SimulatedMapping::yield_turn() {
  return sleep_for(clock_, 1us + draw_duration(random_, options_.yield_delay));
}

void SimulatedMapping::extend_lease(Duration expiry) {
  if (clock_.now() < reset_end_time_) {
    return;
  }
  lease_expiry_ = std::max(lease_expiry_, expiry);
  lease_changed_.notify_all();
}

std::span<std::byte> SimulatedMapping::get_frame_suffix(uint64_t offset, size_t max_size) {
  const auto frame = frames_.find(offset / kPageSize);
  FLOE_CHECK(frame != frames_.end(), "page {} has no frame", offset / kPageSize);
  const std::span<std::byte> suffix = frame->second.span().subspan(offset % kPageSize);
  return suffix.first(std::min(suffix.size(), max_size));
}

void SimulatedMapping::write_frames(uint64_t offset, const Buffer& source) {
  for (size_t position = 0; position < source.size();) {
    if (const PageIndex page = (offset + position) / kPageSize; !has_frame(page)) {
      allocate_frames({page, 1});
    }
    const std::span<std::byte> bytes = get_frame_suffix(offset + position, source.size() - position);
    std::memcpy(bytes.data(), source.data() + position, bytes.size());
    position += bytes.size();
  }
  if (observers_.on_write_frames) {
    observers_.on_write_frames(offset, source.span());
  }
}

void SimulatedMapping::read_frames(uint64_t offset, std::span<std::byte> destination) {
  for (size_t position = 0; position < destination.size();) {
    const std::span<std::byte> bytes = get_frame_suffix(offset + position, destination.size() - position);
    std::memcpy(destination.data() + position, bytes.data(), bytes.size());
    position += bytes.size();
  }
}

Future<> SimulatedMapping::copy_frames(std::vector<PageRun> runs, Buffer destination) {
  const Buffer contents = Buffer::allocate(destination.size());
  size_t size = 0;
  for (const PageRun run : runs) {
    for (const PageIndex page : run.get_pages()) {
      FLOE_CHECK(get_access(page) != Access::kWrite, "page {} is writable", page);
    }
    read_frames(run.first * kPageSize, contents.slice(size, run.get_byte_count()).span());
    size += run.get_byte_count();
  }
  co_await sleep_for(clock_, draw_duration(random_, options_.copy_delay));
  std::copy_n(contents.data(), size, destination.data());
  co_return Ok{};
}

Future<> SimulatedMapping::consume_frames(std::vector<PageRun> runs, ByteConsumer consumer) {
  size_t size = 0;
  for (const PageRun run : runs) {
    size += run.get_byte_count();
  }
  const Buffer contents = Buffer::allocate(size);
  co_await copy_frames(std::move(runs), contents);
  consumer([&contents](size_t offset, std::span<std::byte> destination) {
    std::ranges::copy(contents.slice(offset, destination.size()).span(), destination.begin());
  });
  co_return Ok{};
}

Future<> SimulatedMapping::wait_for_frames(PageRun /*run*/) {
  return draw_chance(random_, 0.5) ? sleep_for(clock_, draw_duration(random_, options_.copy_delay)) : Future<>(Ok{});
}

void SimulatedMapping::allocate_frames(PageRun run) {
  FLOE_CHECK(run.end() <= kSpacePageCount, "page {} is outside the space", run.end() - 1);
  for (const PageIndex page : run.get_pages()) {
    const auto [frame, is_new] = frames_.emplace(page, Buffer::allocate(kPageSize));
    FLOE_CHECK(is_new, "page {} already has a frame", page);
    std::ranges::fill(frame->second.span(), std::byte{0});
  }
}

void SimulatedMapping::allocate_frames_in_background(std::vector<PageRun> runs) {
  for (const PageRun run : runs) {
    FLOE_CHECK(get_chunk(run.end() - 1) == get_chunk(runs.front().first), "page {} is in another chunk", run.first);
    allocate_frames(run);
  }
}

bool SimulatedMapping::are_frames_busy(PageRun /*run*/) { return draw_chance(random_, 0.1); }

void SimulatedMapping::zero_frames(PageRun run) {
  for (auto frame = frames_.lower_bound(run.first); frame != frames_.end() && frame->first < run.end(); ++frame) {
    FLOE_CHECK(get_access(frame->first) != Access::kWrite, "page {} is zeroed while it is writable", frame->first);
    std::ranges::fill(frame->second.span(), std::byte{0});
  }
  if (observers_.on_zero_frames) {
    observers_.on_zero_frames(run);
  }
}

void SimulatedMapping::free_frames(PageRun run) {
  const size_t frame_count = frames_.size();
  frames_.erase(frames_.lower_bound(run.first), frames_.lower_bound(run.end()));
  clock_.charge_processor_time((frame_count - frames_.size()) * options_.freeing_time);
  for (auto& [id, client] : clients_) {
    client.page_table.erase(client.page_table.lower_bound(run.first), client.page_table.lower_bound(run.end()));
  }
}

void SimulatedMapping::map(ClientId client, PageRun run, Access access) {
  const auto found = clients_.find(client);
  if (found == clients_.end()) {
    return;
  }
  for (const PageIndex page : run.get_pages()) {
    FLOE_CHECK(has_frame(page), "page {} is mapped without a frame", page);
    Access& granted = found->second.page_table[page];
    granted = std::max(granted, access);
  }
  if (observers_.on_map) {
    observers_.on_map(run, access);
  }
  auto& threads = found->second.blocked_threads;
  for (auto thread = threads.begin(); thread != threads.end();) {
    if (run.contains(thread->second.fault.page)) {
      thread->second.wakeup.set(Ok{});
      thread = threads.erase(thread);
    } else {
      ++thread;
    }
  }
}

void SimulatedMapping::write_protect(PageRun run) {
  clock_.charge_processor_time(protect_entries(run) * options_.protection_time);
}

// It protects the pages at one instant in the middle, so that stores both precede and follow that.
Future<> SimulatedMapping::write_protect_gradually(PageRun run) {
  co_await sleep_for(clock_, draw_duration(random_, options_.yield_delay));
  co_await sleep_for(clock_,
                     protect_entries(run) * options_.protection_time + draw_duration(random_, options_.yield_delay));
  co_return Ok{};
}

uint64_t SimulatedMapping::protect_entries(PageRun run) {
  uint64_t count = 0;
  for (auto& [id, client] : clients_) {
    const auto end = client.page_table.lower_bound(run.end());
    for (auto entry = client.page_table.lower_bound(run.first); entry != end; ++entry) {
      count += std::exchange(entry->second, Access::kRead) == Access::kWrite ? 1 : 0;
    }
  }
  return count;
}

void SimulatedMapping::fail(const PageFault& fault) {
  const auto client = clients_.find(fault.client);
  if (client == clients_.end()) {
    return;
  }
  auto& threads = client->second.blocked_threads;
  if (const auto thread = threads.find(fault.thread_id);
      thread != threads.end() && thread->second.fault.page == fault.page) {
    thread->second.wakeup.set(make_error(ErrorCode::kUnavailable, "SIGBUS: the access to page {} failed", fault.page));
    threads.erase(thread);
  }
}

Result<Generation> SimulatedMapping::attach_client(ClientId client) {
  if (generation_ == kAnyGeneration) {
    return make_error(ErrorCode::kUnavailable, "the node serves no generation");
  }
  const bool is_new = clients_.try_emplace(client).second;
  FLOE_CHECK(is_new, "client {} is already attached", client);
  return generation_;
}

void SimulatedMapping::detach_client(ClientId client) {
  if (auto removed = clients_.extract(client)) {
    for (auto& [thread_id, thread] : removed.mapped().blocked_threads) {
      thread.wakeup.set(make_detached_error(client));
    }
    lease_changed_.notify_all();
  }
}

Future<uint64_t> SimulatedMapping::load(ClientThread thread, uint64_t offset) {
  return execute(thread, {.source = offset});
}

Future<uint64_t> SimulatedMapping::store(ClientThread thread, uint64_t offset, uint64_t value) {
  return execute(thread, {.destination = offset, .addend = value});
}

Future<uint64_t> SimulatedMapping::fetch_add(ClientThread thread, uint64_t offset, uint64_t addend) {
  return execute(thread, {offset, offset, addend});
}

Future<uint64_t> SimulatedMapping::copy_word(ClientThread thread, uint64_t source_offset, uint64_t destination_offset) {
  return execute(thread, {source_offset, destination_offset});
}

std::optional<Access> SimulatedMapping::get_access(PageIndex page) const {
  std::optional<Access> strongest;
  for (const auto& [id, client] : clients_) {
    if (const auto entry = client.page_table.find(page); entry != client.page_table.end()) {
      strongest = std::max(strongest.value_or(Access::kRead), entry->second);
    }
  }
  return strongest;
}

std::optional<Access> SimulatedMapping::get_access(ClientId client, PageIndex page) const {
  const auto found = clients_.find(client);
  if (found == clients_.end() || !found->second.page_table.contains(page)) {
    return std::nullopt;
  }
  return found->second.page_table.at(page);
}

std::vector<PageFault> SimulatedMapping::get_pending_faults() const {
  std::vector<PageFault> faults;
  for (const auto& [id, client] : clients_) {
    for (const auto& [thread_id, thread] : client.blocked_threads) {
      faults.push_back(thread.fault);
    }
  }
  return faults;
}

Future<uint64_t> SimulatedMapping::execute(ClientThread thread, Instruction instruction) {
  while (clients_.contains(thread.client)) {
    if (!has_lease()) {
      co_await lease_changed_.wait();
      continue;
    }
    const std::optional<PageFault> fault = find_fault(thread, instruction);
    if (!fault) {
      co_return retire(thread.client, instruction);
    }
    co_await raise_fault(*fault);
    const bool is_long = draw_chance(random_, options_.long_wake_delay_probability);
    co_await sleep_for(clock_, draw_duration(random_, is_long ? options_.long_wake_delay : options_.wake_delay));
  }
  co_return make_detached_error(thread.client);
}

std::optional<PageFault> SimulatedMapping::find_fault(ClientThread thread, const Instruction& instruction) const {
  // A read-modify-write raises only a write fault.
  const std::optional<uint64_t> source =
      instruction.source == instruction.destination ? std::nullopt : instruction.source;
  for (const auto& [offset, access] :
       {std::pair(source, Access::kRead), std::pair(instruction.destination, Access::kWrite)}) {
    if (offset && get_access(thread.client, *offset / kPageSize) < access) {
      return PageFault{thread.client, thread.thread_id, *offset / kPageSize, access};
    }
  }
  return std::nullopt;
}

Future<> SimulatedMapping::raise_fault(const PageFault& fault) {
  const auto [thread, is_new] = clients_.at(fault.client).blocked_threads.try_emplace(fault.thread_id);
  FLOE_CHECK(is_new, "thread {} of client {} executes two instructions", fault.thread_id, fault.client);
  thread->second.fault = fault;
  ++fault_count_;
  const int report_count = draw_chance(random_, options_.duplicate_fault_probability) ? 2 : 1;
  for (int report = 0; report < report_count; ++report) {
    clock_.schedule(draw_duration(random_, options_.fault_delay), guard([this, fault, reset_count = reset_count_] {
                      if (reset_count == reset_count_ && fault_handler_) {
                        fault_handler_(fault);
                      }
                    }));
  }
  return thread->second.wakeup.get_future();
}

uint64_t SimulatedMapping::retire(ClientId client, const Instruction& instruction) {
  WordAccess loaded{client, Access::kRead, instruction.source.value_or(0)};
  if (instruction.source) {
    access_word(loaded);
  }
  if (instruction.destination) {
    WordAccess stored{client, Access::kWrite, *instruction.destination, loaded.value + instruction.addend};
    access_word(stored);
  }
  return instruction.source ? loaded.value : instruction.addend;
}

void SimulatedMapping::access_word(WordAccess& access) {
  FLOE_CHECK(access.offset % sizeof(uint64_t) == 0, "offset {}", access.offset);
  std::byte* word = get_frame_suffix(access.offset, sizeof(uint64_t)).data();
  if (access.access == Access::kWrite) {
    std::memcpy(word, &access.value, sizeof(uint64_t));
  } else {
    std::memcpy(&access.value, word, sizeof(uint64_t));
  }
  if (observers_.on_access) {
    observers_.on_access(access);
  }
}

}  // namespace floe::sim
