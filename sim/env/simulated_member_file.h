#pragma once

#include "env/clock.h"
#include "env/member_file.h"

namespace floe::sim {

/// A MemberFile whose writes take time, and are lost if the process ends first.
class SimulatedMemberFile : public MemberFile, public AsyncScope {
 public:
  explicit SimulatedMemberFile(Clock& clock) : clock_(clock) {}

  Result<MemberList> read_members() override { return members_; }
  Future<> write_members(MemberList members) override {
    const uint64_t abandon_count = abandon_count_;
    co_await sleep_for(clock_, kSyncLatency);
    if (is_failing_) {
      co_return make_error(ErrorCode::kSystem, "members.json: Input/output error");
    }
    if (abandon_count == abandon_count_) {
      members_ = std::move(members);
    }
    co_return Ok{};
  }

  uint64_t get_instance_id() const override { return instance_id_; }

  void abandon_writes() { ++abandon_count_; }
  void set_failing(bool is_failing) { is_failing_ = is_failing; }
  /// Models the reinstallation of the machine.
  void remove_file() { replace_by_copy({}); }
  /// Models a file from a backup, or from another machine.
  void replace_by_copy(MemberList members) {
    members_ = std::move(members);
    ++instance_id_;
  }
  /// Models a snapshot of the whole machine, which keeps the instance id.
  void restore_block_image(MemberList members) { members_ = std::move(members); }

 private:
  static constexpr Duration kSyncLatency = 8ms;

  Clock& clock_;
  MemberList members_;
  uint64_t instance_id_ = 1;
  uint64_t abandon_count_ = 0;
  bool is_failing_ = false;
};

}  // namespace floe::sim
