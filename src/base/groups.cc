#include "base/groups.h"

#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include <cstdlib>

namespace floe {
namespace {

constexpr std::string_view kDefaultGroupName = "default";
constexpr size_t kMaxGroupNameSize = 64;

Error make_group_name_error(std::string_view text) {
  return make_error(ErrorCode::kInvalidArgument,
                    "group name '{:.100}' is invalid: use 1 to {} letters, digits, '.', '_' or '-', and no leading '-'",
                    text, kMaxGroupNameSize);
}

}  // namespace

Result<> validate_group(std::string_view group) {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || character == '.' || character == '_' || character == '-';
  };
  if (group == kDefaultGroupName || group.size() > kMaxGroupNameSize || group.starts_with('-') ||
      !std::ranges::all_of(group, is_allowed)) {
    return make_group_name_error(group);
  }
  return Ok{};
}

Result<std::string> parse_group(std::string_view text) {
  if (text == kDefaultGroupName) {
    return kDefaultGroup;
  }
  if (text.empty() || !validate_group(text)) {
    return make_group_name_error(text);
  }
  return std::string(text);
}

Result<std::string> read_group_variable() {
  const char* name = std::getenv(kGroupVariable);
  Result<std::string> group = name == nullptr || *name == 0 ? kDefaultGroup : parse_group(name);
  if (!group) {
    return make_error(ErrorCode::kInvalidArgument, "${}: {}", kGroupVariable, group.error().message);
  }
  return group;
}

std::string format_group(std::string_view group) { return std::string(group.empty() ? kDefaultGroupName : group); }

std::vector<std::string> format_groups(const std::vector<std::string>& groups) {
  std::vector<std::string> names(groups.size());
  std::ranges::transform(groups, names.begin(), format_group);
  return names;
}

std::string describe_groups(const std::vector<std::string>& groups) {
  return fmt::format("group{} {}", groups.size() == 1 ? "" : "s", fmt::join(format_groups(groups), ", "));
}

std::string format_group_options(const std::vector<std::string>& groups) {
  return fmt::format("--group {}", fmt::join(format_groups(groups), " --group "));
}

}  // namespace floe
