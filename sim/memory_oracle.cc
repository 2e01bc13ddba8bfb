#include "sim/memory_oracle.h"

#include <cstring>

#include "base/hash.h"
#include "sim/env/simulated_launcher.h"

namespace floe::sim {

MemoryOracle::MemoryOracle(SimulatedWorld& world) : world_(world) {
  for (const NodeId node : world.get_node_ids()) {
    observe_machine(node);
  }
  world.fabric.set_observer([this](NodeId sender, NodeId receiver, Lane /*lane*/, const Packet& packet) {
    add_to_trace({to_index(sender), to_index(receiver), std::hash<std::string_view>()(packet.header.as_text()),
                  packet.payload.size()});
  });
}

void MemoryOracle::observe_machine(NodeId node) {
  world_.get_machine(node).mapping.set_observers({
      .on_access = [this, node](const WordAccess& access) { handle_access(node, access); },
      .on_map = [this, node](PageRun run, Access access) { check_exclusive(node, run, access); },
      .on_write_frames = [this, node](uint64_t offset, auto bytes) { handle_frame_write(node, offset, bytes); },
      .on_zero_frames = [this, node](PageRun run) { handle_zeroing(node, run); },
  });
}

void MemoryOracle::begin_generation(Generation generation, const Instant& base) {
  FLOE_CHECK(generation > last_written_generation_, "generation {} follows generation {}", generation,
             last_written_generation_);
  histories_[generation] = {histories_[base.generation].model.fork(base.version), base.last_plain_store};
}

void MemoryOracle::begin_write(const Words& words) { pending_writes_.insert(words.begin(), words.end()); }

size_t MemoryOracle::end_write(const Words& words) {
  size_t applied_count = words.size();
  for (const auto& word : words) {
    applied_count -= pending_writes_.erase(word);
  }
  return applied_count;
}

uint64_t MemoryOracle::begin_discard(Generation generation, PageRun run, bool is_plain) {
  pending_discards_[++discard_count_] = {generation, run, is_plain, begin_read(generation)};
  return discard_count_;
}

void MemoryOracle::end_discard(uint64_t discard_id) {
  const PendingDiscard discard = pending_discards_.extract(discard_id).mapped();
  check_read(discard.run.first * kPageSize, std::vector<std::byte>(discard.run.get_byte_count()), discard.start);
}

std::optional<Instant> MemoryOracle::begin_read(Generation generation) {
  return generation < last_written_generation_ ? std::nullopt : std::optional(get_instant(generation));
}

void MemoryOracle::check_read(uint64_t offset, std::span<const std::byte> bytes,
                              const std::optional<Instant>& start) const {
  FLOE_CHECK(start, "a read of page {} succeeded in an ended generation", offset / kPageSize);
  const Version last = histories_.at(start->generation).model.get_version();
  while (!bytes.empty()) {
    const size_t size = std::min(bytes.size(), kPageSize - offset % kPageSize);
    FLOE_CHECK(matches_one_instant(offset, bytes.first(size), *start, last),
               "a read of {} bytes at byte {} of page {} matches no version from {} to {}", size, offset % kPageSize,
               offset / kPageSize, start->version, last);
    offset += size;
    bytes = bytes.subspan(size);
  }
}

bool MemoryOracle::matches_one_instant(uint64_t offset, std::span<const std::byte> bytes, const Instant& first,
                                       Version last) const {
  return histories_.at(first.generation).model.find_version(offset, bytes, {first.version, last}).has_value();
}

void MemoryOracle::handle_access(NodeId node, const WordAccess& access) {
  add_to_trace({to_index(node), access.offset, access.value});
  const bool is_plain = static_cast<uint64_t>(access.client) < SimulatedLauncher::kFirstClientId;
  if (access_checker_) {
    return access_checker_(node, access, is_plain);
  }
  if (access.access == Access::kWrite) {
    apply_store(node, access.offset, access.value, is_plain);
    return;
  }
  check_current(node);
  const MemoryModel& model = histories_[get_generation(node)].model;
  const uint64_t expected = model.get_value(access.offset, model.get_version());
  FLOE_CHECK(access.value == expected, "node {} loaded {:#x} from byte {} of page {}, but the latest store is {:#x}",
             node, access.value, access.offset % kPageSize, access.offset / kPageSize, expected);
}

void MemoryOracle::handle_frame_write(NodeId node, uint64_t offset, std::span<const std::byte> bytes) {
  auto write = pending_writes_.lower_bound({offset, 0});
  while (write != pending_writes_.end() && write->first + sizeof(uint64_t) <= offset + bytes.size()) {
    const auto [word_offset, value] = *write;
    if (std::memcmp(&bytes[word_offset - offset], &value, sizeof(value)) == 0) {
      check_exclusive(node, {word_offset / kPageSize, 1}, Access::kWrite);
      apply_store(node, word_offset, value, true);
      write = pending_writes_.erase(write);
    } else {
      ++write;
    }
  }
}

void MemoryOracle::handle_zeroing(NodeId node, PageRun run) {
  const auto discard = std::ranges::find_if(pending_discards_, [&](const auto& entry) {
    const PendingDiscard& pending = entry.second;
    return pending.generation == get_generation(node) && pending.run.contains(run.first) &&
           run.end() <= pending.run.end();
  });
  FLOE_CHECK(discard != pending_discards_.end(), "node {} zeroed page {}, which no client discards", node, run.first);
  check_exclusive(node, run, Access::kWrite);
  MemoryModel& model = histories_[get_generation(node)].model;
  for (const uint64_t offset : model.find_nonzero_words(run)) {
    if (world_.get_machine(node).mapping.has_lease()) {
      apply_store(node, offset, 0, discard->second.is_plain);
    } else {
      model.store(offset, 0);  // A late grant. No client of this node can observe it without a new lease.
    }
  }
}

void MemoryOracle::apply_store(NodeId node, uint64_t offset, uint64_t value, bool is_plain) {
  check_current(node);
  last_written_generation_ = get_generation(node);
  if (store_observer_) {
    store_observer_(node, last_written_generation_, is_plain);
  }
  History& history = histories_[last_written_generation_];
  history.model.store(offset, value);
  history.last_plain_store = is_plain ? ++plain_store_count_ : history.last_plain_store;
}

void MemoryOracle::check_current(NodeId node) const {
  FLOE_CHECK(get_generation(node) >= last_written_generation_,
             "node {} accessed generation {} after generation {} was written", node, get_generation(node),
             last_written_generation_);
}

void MemoryOracle::check_exclusive(NodeId node, PageRun run, Access access) {
  if (!world_.get_machine(node).mapping.has_lease()) {
    return;
  }
  for (size_t index = 0; index < world_.get_machine_count(); ++index) {
    const NodeId other = to_node_id(index);
    if (other == node || get_generation(other) != get_generation(node) ||
        !world_.get_machine(other).mapping.has_lease()) {
      continue;
    }
    for (const PageIndex page : run.get_pages()) {
      const std::optional<Access> other_access = world_.get_machine(other).mapping.get_access(page);
      FLOE_CHECK(!other_access || std::max(access, *other_access) == Access::kRead,
                 "node {} can {} page {} while node {} can {} it", node, access == Access::kWrite ? "write" : "read",
                 page, other, other_access == Access::kWrite ? "write" : "read");
    }
  }
}

void MemoryOracle::add_to_trace(std::initializer_list<uint64_t> values) {
  trace_hash_ ^= static_cast<uint64_t>(world_.scheduler.now().time_since_epoch().count());
  for (const uint64_t value : values) {
    trace_hash_ = mix_bits(trace_hash_ ^ value);
  }
}

}  // namespace floe::sim
