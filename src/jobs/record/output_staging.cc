#include "jobs/record/output_staging.h"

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

Future<uint64_t> stage_output(const AsyncScope& /*scope*/, wire::Messenger& messenger, const JobCluster& cluster,
                              NodeId peer, uint64_t job_id, std::function<const OutputLog*()> find_output) {
  constexpr uint64_t kPieceSize = uint64_t{256} << 10;
  constexpr Duration kPieceTimeout = 30s;
  wire::StageJobOutputRequestT request;
  request.job_id = job_id;
  uint64_t offset = 0;
  // A job may print faster than the link sends.
  for (uint64_t sent_size = 0; sent_size < 2 * OutputLog::kMaxSpoolSize; sent_size += kPieceSize) {
    const OutputLog* output = find_output();
    if (output == nullptr) {
      break;
    }
    const uint64_t end_offset = output->get_end_offset();
    offset = std::clamp(offset, output->get_start_offset(), end_offset);
    if (end_offset - offset <= kPieceSize) {
      break;
    }
    if (sent_size > 0) {  // The first request only asks what is staged.
      if (cluster.is_freeze_pending() && end_offset - offset > OutputLog::kMaxRetainedSize) {
        co_return make_error(ErrorCode::kUnavailable, "a freeze needs the link");
      }
      request.output = std::make_unique<wire::StoredOutputT>(output->copy_range(offset, offset + kPieceSize));
    }
    const wire::StageOutputReplyT staged =
        co_await messenger.call<wire::StageOutputReplyT>(peer, request, kPieceTimeout, Lane::kBulk);
    if (staged.start_offset <= offset && staged.end_offset <= end_offset) {
      offset = std::max(offset, staged.end_offset);
    }
  }
  co_return offset;
}

}  // namespace floe
