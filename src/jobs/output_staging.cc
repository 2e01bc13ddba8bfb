#include "jobs/output_staging.h"

#include "jobs/retry.h"

namespace floe {
namespace {

constexpr Duration kStagedOutputLifetime = 10min;

}  // namespace

wire::StageOutputReplyT StagedOutputs::append_piece(NodeId sender, uint64_t job_id,
                                                    std::unique_ptr<wire::StoredOutputT> piece) {
  const std::pair key(sender, job_id);
  Entry& entry = entries_.try_emplace(key, clock_).first->second;
  entry.expiry_timer.start(kStagedOutputLifetime, [this, key] { entries_.erase(key); });
  if (piece) {
    if (piece->dropped_byte_count != entry.range.end_offset) {
      entry.chunks.clear();
      entry.range.start_offset = entry.range.end_offset = piece->dropped_byte_count;
    }
    for (auto& chunk : piece->chunks) {
      entry.range.end_offset += chunk->text.size();
      entry.chunks.push_back(std::move(chunk));
    }
    for (; entry.range.end_offset - entry.range.start_offset > OutputLog::kMaxSpoolSize; entry.chunks.pop_front()) {
      entry.range.start_offset += entry.chunks.front()->text.size();
    }
  }
  return entry.range;
}

void StagedOutputs::prepend_staged_output(NodeId sender, uint64_t job_id, wire::StoredOutputT& output) {
  const auto entry = entries_.extract({sender, job_id});
  if (entry && entry.mapped().range.end_offset == output.dropped_byte_count) {
    auto& chunks = entry.mapped().chunks;
    output.chunks.insert(output.chunks.begin(), std::move_iterator(chunks.begin()), std::move_iterator(chunks.end()));
    output.dropped_byte_count = entry.mapped().range.start_offset;
  }
}

Future<uint64_t> stage_output_at_home(const AsyncScope& scope, wire::Messenger& messenger, Clock& clock,
                                      const JobCluster& cluster, NodeId home, uint64_t job_id,
                                      std::function<const OutputLog*()> find_output) {
  while (true) {
    Future<uint64_t> staging =
        stage_output<wire::StageJobOutputRequestT>(scope, messenger, cluster, home, job_id, 0, find_output);
    const Result<uint64_t> offset = co_await staging.as_result();
    if (offset) {
      co_return offset;
    }
    co_await sleep_for(clock, kJobRetryDelay);
  }
}

}  // namespace floe
