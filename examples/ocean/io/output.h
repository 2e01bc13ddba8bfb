#pragma once

#include <filesystem>

#include "base/result.h"
#include "ocean/model/snapshot.h"

namespace floe::ocean {

/// The picture is beside the NetCDF file, with the extension .png.
std::filesystem::path get_picture_path(std::filesystem::path output_path);

/// Fails if `write_output` could not create its files, so that a run can fail before its first step.
Result<> check_output_path(const std::filesystem::path& output_path);

/// Writes the NetCDF file and the picture. Each is replaced atomically and is durable on return, so a call may be
/// interrupted or repeated.
/// Removes the temporary files that earlier processes of the job `job_id` have left.
Result<> write_output(const Snapshot& snapshot, const std::filesystem::path& output_path, const std::string& job_id);

}  // namespace floe::ocean
