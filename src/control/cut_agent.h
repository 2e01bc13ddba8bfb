#pragma once

#include <optional>

#include "control/file_sync_agent.h"
#include "control/participant.h"

namespace floe {

/// This node's share of saving, restoring and verifying a cut, at the leader's request.
class CutAgent : public AsyncScope {
 public:
  CutAgent(wire::Router& router, const Replica& replica, Participant& participant, const Disk& disk,
           FileSyncAgent& files, Duration deadline);

 private:
  /// What a capture has taken of one group, besides its pages.
  struct GroupCapture {
    /// None for an image.
    std::optional<std::string> name;
    std::vector<wire::PageRange> ranges;
    std::vector<wire::DirectoryExtent> directory;
    JobCapture jobs;
    bool keeps_changing = false;
    uint64_t page_count = 0;
    uint64_t stored_page_count = 0;
  };
  struct Flush {
    Epoch epoch;
    Future<wire::FlushReplyT> reply;
  };

  Future<wire::OwnershipSummaryT> check_ownership();
  Future<wire::OwnershipSummaryT> measure_and_capture(wire::CaptureRequestT request);
  Future<wire::OwnershipSummaryT> capture(wire::CaptureRequestT request);
  Future<wire::FlushReplyT> flush(Future<FlushedPages> pages, std::vector<GroupCapture> groups);
  Future<wire::FlushedGroupT> flush_group(GroupCapture group, std::vector<wire::OwnedExtent> extents);
  Future<wire::FlushReplyT> finish_flush(wire::FlushRequestT request);
  Future<> load_manifests(wire::LoadManifestsRequestT request);
  Future<> restore_pages(NodeId saved_by, std::vector<wire::OwnedExtent> owned,
                         std::vector<wire::DirectoryExtent> directory);
  /// Waits while a freeze waits for the jobs, for at most a quarter of `deadline_`, since a step may await the caller.
  Future<> yield_to_freeze();
  Future<wire::VerifyManifestsReplyT> verify_manifests(wire::VerifyManifestsRequestT request);

  wire::Messenger messenger_;
  Clock& clock_;
  const Replica& replica_;
  Participant& participant_;
  const Disk& disk_;
  FileSyncAgent& files_;
  /// The configured time of a freeze.
  Duration deadline_;
  /// When a verification first paused for the present freeze.
  std::optional<TimePoint> pause_time_;
  uint64_t capture_count_ = 0;
  /// When the latest capture was requested and began, was sealed, and had its pages and its manifests durable.
  struct CaptureTimes {
    TimePoint request;
    TimePoint start;
    TimePoint seal;
    TimePoint pages;
    TimePoint manifests;
  } times_;
  std::optional<Flush> flush_;
};

}  // namespace floe
