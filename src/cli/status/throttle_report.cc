#include "cli/status/throttle_report.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

#include <cmath>

#include "base/units.h"

namespace floe::cli {
namespace {

std::string format_remedy(const wire::ThrottleT& throttle) {
  const double factor = std::ceil(10 * static_cast<double>(throttle.working_set_bytes) /
                                  static_cast<double>(std::max<uint64_t>(throttle.limit_bytes, 1))) /
                        10;
  const auto format_deadline_remedy = [&](std::string_view resource) {
    return fmt::format("raise the deadline to {:.0f}s if the UPS lasts that long, or provide {:.1f} times the {}",
                       std::ceil(throttle.required_deadline_seconds), factor, resource);
  };
  switch (throttle.cause) {
    case wire::ThrottleCause::kLink:
      return format_deadline_remedy("link rate, or spread the writers over more nodes");
    case wire::ThrottleCause::kMemory:
      return fmt::format("provide {:.1f} times the memory, or spread the writers over more nodes", factor);
    case wire::ThrottleCause::kSpace:
      return "add disk space, unpin cuts or delete regions";
    default:
      return format_deadline_remedy("flush rate with more nodes or faster disks and links");
  }
}

}  // namespace

std::string format_throttle(const wire::StatusReplyT& status) {
  if (!status.throttle) {
    return "";
  }
  const wire::ThrottleT& throttle = *status.throttle;
  const bool is_per_node =
      throttle.cause == wire::ThrottleCause::kLink || throttle.cause == wire::ThrottleCause::kMemory;
  return fmt::format(
      "throttled: jobs and clients on node {} wait for writeback up to {:.0f}% of the time\n"
      "  {} working set is at least {}, and the dirty bound admits {}\n"
      "  to fix: {}\n",
      format_node_list(throttle.nodes), 100 * throttle.stall_fraction, is_per_node ? "one node's" : "the cluster's",
      format_size(throttle.working_set_bytes), format_size(throttle.limit_bytes), format_remedy(throttle));
}

Json convert_throttle_to_json(const wire::ThrottleT& throttle) {
  return {{"nodes", throttle.nodes},
          {"stall_fraction", throttle.stall_fraction},
          {"cause", absl::AsciiStrToLower(absl::StripPrefix(wire::EnumNameThrottleCause(throttle.cause), "k"))},
          {"working_set_bytes", throttle.working_set_bytes},
          {"limit_bytes", throttle.limit_bytes},
          {"required_deadline_seconds", throttle.required_deadline_seconds},
          {"remedy", format_remedy(throttle)}};
}

}  // namespace floe::cli
