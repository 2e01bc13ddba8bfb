#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "base/result.h"

namespace floe::ocean {

struct Dimension {
  std::string name;
  size_t length = 0;
};

struct VariableInfo {
  int id = 0;
  std::string name;
  std::vector<Dimension> dimensions;
};

/// A NetCDF file that is open for reading. Like the NetCDF library, it is not thread-safe.
class InputFile {
 public:
  /// Fails if `path` is missing, is not NetCDF or is truncated.
  static Result<std::unique_ptr<InputFile>> open(const std::filesystem::path& path);
  InputFile(const InputFile&) = delete;
  InputFile& operator=(const InputFile&) = delete;
  ~InputFile();

  const std::vector<VariableInfo>& get_variables() const { return variables_; }

  /// Returns the attribute in lower case with no surrounding space. Empty if it is absent or not text.
  std::string get_text_attribute(const VariableInfo& variable, const char* name) const;

  /// Reads a hyperslab, applying `scale_factor` and `add_offset`. A fill value or `missing_value` becomes NaN.
  Result<std::vector<double>> read_values(const VariableInfo& variable, const std::vector<size_t>& start,
                                          const std::vector<size_t>& count) const;

  /// Returns an error that names this file.
  template <typename... Arguments>
  Error make_file_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    return make_error(ErrorCode::kInvalidArgument, "{}: {}", path_.string(),
                      fmt::format(format, std::forward<Arguments>(arguments)...));
  }

 private:
  explicit InputFile(std::filesystem::path path) : path_(std::move(path)) {}

  Result<> check_status(int status) const;
  Result<> load_variables();
  Result<> check_file_size() const;
  std::vector<double> get_numeric_attribute(const VariableInfo& variable, const char* name) const;
  std::vector<double> get_missing_values(const VariableInfo& variable) const;

  std::filesystem::path path_;
  int id_ = -1;
  std::vector<VariableInfo> variables_;
};

}  // namespace floe::ocean
