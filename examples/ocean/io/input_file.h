#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "base/result.h"
#include "ocean/io/value_encoding.h"

namespace floe::ocean {

struct Dimension {
  std::string name;
  size_t length = 0;
};

struct VariableInfo {
  int id = 0;
  std::string name;
  int type = 0;  ///< An `nc_type`.
  std::vector<Dimension> dimensions;
};

/// A NetCDF file that is open for reading. Like the NetCDF library, it is not thread-safe.
class InputFile {
 public:
  /// Fails if `path` is missing, is not NetCDF or is truncated.
  static Result<std::unique_ptr<InputFile>> open(const std::filesystem::path& path);
  static Result<std::vector<std::unique_ptr<InputFile>>> open_all(const std::vector<std::filesystem::path>& paths);
  InputFile(const InputFile&) = delete;
  InputFile& operator=(const InputFile&) = delete;
  ~InputFile();

  const std::vector<VariableInfo>& get_variables() const { return variables_; }

  /// Returns the attribute in lower case with no surrounding space. Empty if it is absent or not text.
  std::string get_text_attribute(const VariableInfo& variable, const char* name) const;
  /// The same in the file's own case.
  std::string get_cased_attribute(const VariableInfo& variable, const char* name) const;

  /// Reads a hyperslab, and decodes it as the attributes of `variable` describe. A missing value becomes NaN.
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
  /// Returns no values if the attribute is absent. Accepts numbers that are written as text.
  Result<std::vector<double>> read_numeric_attribute(const VariableInfo& variable, const char* name) const;
  Result<ValueEncoding> read_encoding(const VariableInfo& variable) const;
  Result<> read_valid_ranges(const VariableInfo& variable, ValueEncoding& encoding) const;

  std::filesystem::path path_;
  int id_ = -1;
  std::vector<VariableInfo> variables_;
};

}  // namespace floe::ocean
