// Makes the verdicts `completed` and `restorable` describe what a power-on would read.
#pragma once

#include "leader/cuts/cut_scheduler.h"
#include "leader/restore/cut_reader.h"

namespace floe {

// `scope` must not outlive the other references.

/// Like `verify_cut`, but the cut is not restorable if it needs files that were deleted or moved under their nodes.
Future<wire::VerifyReplyT> verify_cut_for_power_on(AsyncScope& scope, const LeaderContext& context, Store& store,
                                                   CutId cut, GroupScope groups,
                                                   VerifyDepth depth = VerifyDepth::kChecksums);

/// Calls `cuts.save_cut`. While more disks are faulty than a cut is sure to survive, it does more:
/// - Unless the request is an alarm, the nodes first rewrite the resident pages of unreadable stripes, and a freeze
///   fails if other pages remain unreadable.
/// - The outcome of a committed cut is kUnknown unless a verification can read it by the deadline.
Future<wire::CutReplyT> save_readable_cut(AsyncScope& scope, const LeaderContext& context, Store& store,
                                          CutScheduler& cuts, wire::CutRequestT request);

}  // namespace floe
