#include "sim/memory_oracle.h"

#include <cstring>

#include "base/hash.h"

namespace floe::sim {

MemoryOracle::MemoryOracle(SimulatedWorld& world) : world_(world) {
  for (const NodeId node : world.get_node_ids()) {
    world.get_machine(node).mapping.set_observers({
        .on_access = [this, node](const WordAccess& access) { handle_access(node, access); },
        .on_map = [this, node](PageRun run, Access access) { check_exclusive(node, run, access); },
        .on_write_frames = [this, node](uint64_t offset, auto bytes) { handle_frame_write(node, offset, bytes); },
    });
  }
  world.fabric.set_observer([this](NodeId sender, NodeId receiver, Lane /*lane*/, const Packet& packet) {
    add_to_trace({to_index(sender), to_index(receiver), std::hash<std::string_view>()(packet.header.as_text()),
                  packet.payload.size()});
  });
}

void MemoryOracle::begin_write(const Words& words) { pending_writes_.insert(words.begin(), words.end()); }

size_t MemoryOracle::end_write(const Words& words) {
  size_t applied_count = words.size();
  for (const auto& word : words) {
    applied_count -= pending_writes_.erase(word);
  }
  return applied_count;
}

void MemoryOracle::check_read(uint64_t offset, std::span<const std::byte> bytes, Version first_version) const {
  while (!bytes.empty()) {
    const size_t size = std::min(bytes.size(), kPageSize - offset % kPageSize);
    const VersionRange versions{first_version, model_.get_version()};
    FLOE_CHECK(model_.find_version(split_into_words(offset, bytes.first(size)), versions),
               "a read of {} bytes at byte {} of page {} matches no version from {} to {}", size, offset % kPageSize,
               offset / kPageSize, versions.first, versions.last);
    offset += size;
    bytes = bytes.subspan(size);
  }
}

void MemoryOracle::roll_back(Version version) {
  model_.roll_back(version);
  pending_writes_.clear();
}

void MemoryOracle::handle_access(NodeId node, const WordAccess& access) {
  add_to_trace({to_index(node), access.offset, access.value});
  if (access.access == Access::kWrite) {
    apply_store(node, access.offset, access.value);
  } else if (tracked_pages_.contains(access.offset / kPageSize)) {
    const uint64_t expected = model_.get_value(access.offset, model_.get_version());
    FLOE_CHECK(access.value == expected, "node {} loaded {:#x} from byte {} of page {}, but the latest store is {:#x}",
               node, access.value, access.offset % kPageSize, access.offset / kPageSize, expected);
  }
}

void MemoryOracle::handle_frame_write(NodeId node, uint64_t offset, std::span<const std::byte> bytes) {
  auto write = pending_writes_.lower_bound({offset, 0});
  while (write != pending_writes_.end() && write->first + sizeof(uint64_t) <= offset + bytes.size()) {
    const auto [word_offset, value] = *write;
    if (std::memcmp(&bytes[word_offset - offset], &value, sizeof(value)) == 0) {
      check_exclusive(node, {word_offset / kPageSize, 1}, Access::kWrite);
      apply_store(node, word_offset, value);
      write = pending_writes_.erase(write);
    } else {
      ++write;
    }
  }
}

void MemoryOracle::apply_store(NodeId node, uint64_t offset, uint64_t value) {
  FLOE_CHECK(!is_frozen_, "node {} stored to page {} while the space is frozen", node, offset / kPageSize);
  if (tracked_pages_.contains(offset / kPageSize)) {
    model_.store(offset, value);
  }
}

void MemoryOracle::check_exclusive(NodeId node, PageRun run, Access access) {
  const Generation generation = world_.get_machine(node).mapping.get_generation();
  for (const NodeId other : world_.get_node_ids()) {
    const SimulatedMapping& mapping = world_.get_machine(other).mapping;
    if (other == node || mapping.get_generation() != generation) {
      continue;
    }
    for (const PageIndex page : run.get_pages()) {
      const std::optional<Access> other_access = mapping.get_access(page);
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
