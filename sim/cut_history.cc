#include "sim/cut_history.h"

#include <algorithm>

namespace floe::sim {

CutHistory::Ticket CutHistory::record_request(Version version) {
  unreported_requests_.emplace(++last_ticket_, version);
  return last_ticket_;
}

Result<> CutHistory::record_reply(Ticket ticket, const wire::CutReplyT& reply, Version version) {
  if (reply.outcome == wire::CutOutcome::kUnknown) {
    return Ok{};
  }
  VersionRange versions{unreported_requests_.at(ticket), version};
  unreported_requests_.erase(ticket);
  if (reply.outcome == wire::CutOutcome::kFailed) {
    failed_cuts_.insert(reply.cut);
    return Ok{};
  }
  if (reply.cut == last_completed_cut_) {  // Two requests share the cut.
    versions = {std::max(versions.first, last_completed_versions_.first), last_completed_versions_.last};
    if (versions.first > versions.last) {
      return make_error(ErrorCode::kDataLoss, "cut {} answered a request that follows later stores", reply.cut);
    }
  }
  if (reply.cut >= last_completed_cut_) {
    last_completed_cut_ = reply.cut;
    last_completed_versions_ = versions;
  }
  return Ok{};
}

Result<VersionRange> CutHistory::get_restorable_versions(CutId cut, Version current_version) const {
  if (cut < last_completed_cut_) {
    return make_error(ErrorCode::kDataLoss, "cut {} was restored, but cut {} had completed", cut, last_completed_cut_);
  }
  if (cut != kNoCut && failed_cuts_.contains(cut)) {
    return make_error(ErrorCode::kDataLoss, "cut {} was restored, but it was reported as failed", cut);
  }
  if (cut == last_completed_cut_) {
    return last_completed_versions_;
  }
  if (unreported_requests_.empty()) {
    return make_error(ErrorCode::kDataLoss, "cut {} was restored, but no request after cut {} lacks an outcome", cut,
                      last_completed_cut_);
  }
  return VersionRange{std::max(unreported_requests_.begin()->second, last_completed_versions_.first), current_version};
}

void CutHistory::record_restore(CutId cut, Version version) {
  unreported_requests_.clear();
  last_completed_cut_ = cut;
  last_completed_versions_ = {version, version};
}

}  // namespace floe::sim
