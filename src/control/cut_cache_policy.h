// What a node keeps in its StripeCache, and loads after a restore before it is needed.
#pragma once

#include "coherence/space.h"
#include "control/group_record.h"
#include "control/node_options.h"
#include "store/stripe_cache.h"
#include "wire/control.fbs.h"

namespace floe {

/// The part of the memory limit that no frame uses, and at most two versions of the owned pages.
inline uint64_t get_cache_capacity(Space& space, const NodeOptions& options) {
  if (space.get_owned_count() * kPageSize < options.min_cached_size) {
    return 0;
  }
  constexpr uint64_t kVersionCount = 2;
  const PageBudget& frames = space.get_pages().frames;
  // Frames are evicted above 7/8 of their limit, and the cache must not take the room that this makes.
  const uint64_t spare_count = frames.get_available() - std::min(frames.get_available(), frames.get_limit() / 8);
  return std::min(spare_count, kVersionCount * space.get_owned_count() / 8 * 9) * kPageSize;
}

/// The memory that a host touches ahead of its next periodic checkpoint, for the compressed images and then the cache.
/// New memory costs some virtual machines more than all other work of a checkpoint, and the tasks wait for it. A
/// larger need is met with new memory, and a surplus serves the following checkpoint.
inline uint64_t get_prefault_size(uint64_t dirty_count, const NodeOptions& options) {
  constexpr uint64_t kMinDirtySize = uint64_t{512} << 20;
  constexpr uint64_t kExpectedRatio = 4;
  const uint64_t dirty_size = dirty_count * kPageSize;
  return options.checkpoint_interval != 0s && dirty_size >= kMinDirtySize ? dirty_size / kExpectedRatio : 0;
}

/// A freeze usually precedes a loss of power, and needs the processors.
inline StripeCache::Admission get_cache_admission(const wire::DirectiveT& directive) {
  return directive.is_freezing ? StripeCache::Admission::kNone
         : directive.capture_epoch != 0 && directive.capture_epoch == directive.cut_epoch
             ? StripeCache::Admission::kPinned
             : StripeCache::Admission::kUnpinned;
}

/// A job that resumes needs most of its pages in its first step. Its faults would load them one stripe after another,
/// and those of a lost node from one home after another.
inline bool should_preload_pages(const ClusterRecord& record, Space& space, const NodeOptions& options) {
  const auto resumes_job = [&record](const auto& cut) {
    return cut->id == get_group(record, cut->group).base_cut &&
           std::ranges::count(cut->jobs, wire::JobState::kRunning, &wire::JobSummaryT::state) > 0;
  };
  const uint64_t page_count = space.get_owned_count();
  return options.is_cut_cache_enabled && page_count * kPageSize >= options.min_cached_size &&
         page_count <= space.get_pages().frames.get_limit() / 4 * 3 && !record.is_restore_paused &&
         std::ranges::any_of(record.cuts, resumes_job);
}

}  // namespace floe
