// Names of groups. A group is a set of regions, jobs and plain clients that checkpoint, fail and restore together.
#pragma once

#include <algorithm>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace floe {

/// The default group has the empty name, so that the messages and records of earlier releases belong to it.
inline const std::string kDefaultGroup;  // NOLINT(readability-identifier-naming): it cannot be constexpr.
inline constexpr const char* kGroupVariable = "FLOE_GROUP";
/// Besides the default group.
inline constexpr size_t kMaxGroupCount = 256;

/// The groups to which an operation applies. If it is empty, it applies to all.
using GroupScope = std::vector<std::string>;

inline bool includes_group(const GroupScope& scope, std::string_view group) {
  return scope.empty() || std::ranges::find(scope, group) != scope.end();
}

/// Whether `scope` lacks a group of `other`. Both are in order of name.
inline bool is_narrower_scope(const GroupScope& scope, const GroupScope& other) {
  return !scope.empty() && (other.empty() || !std::ranges::includes(scope, other));
}

/// Fails unless `group` is a result of `parse_group`.
Result<> validate_group(std::string_view group);
/// Converts the name that a user has given.
Result<std::string> parse_group(std::string_view text);
/// Returns the group that `kGroupVariable` names in the environment, or else the default group.
Result<std::string> read_group_variable();
/// Returns the name that users see.
std::string format_group(std::string_view group);
std::vector<std::string> format_groups(const std::vector<std::string>& groups);
/// Returns "group a" or "groups a, b".
std::string describe_groups(const std::vector<std::string>& groups);
/// Returns "--group a --group b".
std::string format_group_options(const std::vector<std::string>& groups);

}  // namespace floe
