#pragma once

#include "cli/files.h"

namespace floe::cli {

/// Fails if the file system that held `disk_directory` at the node's last start is not mounted, unless the directory
/// has a seal and lies outside that mount point: the node would store cuts where the later mount hides them. Otherwise
/// records the present mount point in a file in `configuration_directory`.
Result<> check_disk_mount(const Path& disk_directory, const Path& configuration_directory);

}  // namespace floe::cli
