#pragma once

#include <string>

#include "env/task_launcher.h"

namespace floe {

/// Fails, naming `path`, if the directory cannot be entered. Blocks while its file system does not answer.
Result<DirectoryIdentity> identify_directory(const std::string& path);

}  // namespace floe
