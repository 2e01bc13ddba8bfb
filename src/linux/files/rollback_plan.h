#pragma once

#include <set>
#include <string>

#include "linux/files/file_restorer.h"

namespace floe {

struct RestoredPaths {
  /// As in FileRollbackResult.
  std::set<std::string> named_paths;
  std::set<std::string> inexact_paths;
};

/// Decides which paths of `histories` are restored, and then restores them in an order that loses no file if it is cut
/// short. With `is_listing_only` it only names them.
Result<RestoredPaths> restore_logged_paths(const FileHistories& histories, RollbackContext& context,
                                           bool is_listing_only);

}  // namespace floe
