#include "ocean/io/input_file.h"

#include <absl/strings/ascii.h>
#include <netcdf.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <functional>
#include <numeric>

namespace floe::ocean {

Result<std::unique_ptr<InputFile>> InputFile::open(const std::filesystem::path& path) {
  std::unique_ptr<InputFile> file(new InputFile(path));
  // The library would treat some relative paths as URLs.
  std::error_code error;
  const std::filesystem::path canonical_path = std::filesystem::canonical(path, error);
  if (error) {
    return file->make_file_error("{}", error.message());
  }
  FLOE_RETURN_IF_ERROR(file->check_status(nc_open(canonical_path.c_str(), NC_NOWRITE, &file->id_)));
  FLOE_RETURN_IF_ERROR(file->load_variables());
  FLOE_RETURN_IF_ERROR(file->check_file_size());
  return file;
}

InputFile::~InputFile() {
  if (id_ >= 0) {
    nc_close(id_);
  }
}

Result<> InputFile::check_status(int status) const {
  if (status != NC_NOERR) {
    return make_file_error("{}", nc_strerror(status));
  }
  return Ok{};
}

Result<> InputFile::load_variables() {
  int variable_count = 0;
  FLOE_RETURN_IF_ERROR(check_status(nc_inq_nvars(id_, &variable_count)));
  for (int id = 0; id < variable_count; ++id) {
    std::array<char, NC_MAX_NAME + 1> name{};
    int rank = 0;
    FLOE_RETURN_IF_ERROR(check_status(nc_inq_var(id_, id, name.data(), nullptr, &rank, nullptr, nullptr)));
    VariableInfo& variable = variables_.emplace_back(VariableInfo{id, name.data()});
    std::vector<int> dimension_ids(rank);
    FLOE_RETURN_IF_ERROR(check_status(nc_inq_vardimid(id_, id, dimension_ids.data())));
    for (const int dimension_id : dimension_ids) {
      size_t length = 0;
      FLOE_RETURN_IF_ERROR(check_status(nc_inq_dim(id_, dimension_id, name.data(), &length)));
      variable.dimensions.push_back({name.data(), length});
    }
  }
  return Ok{};
}

// In the classic formats, the library reads zeros beyond the end of a file and reports no error.
Result<> InputFile::check_file_size() const {
  int format = 0;
  FLOE_RETURN_IF_ERROR(check_status(nc_inq_format_extended(id_, &format, nullptr)));
  if (format != NC_FORMATX_NC3) {
    return Ok{};
  }
  size_t data_size = 0;
  for (const VariableInfo& variable : variables_) {
    nc_type type = NC_NAT;
    size_t size = 0;
    FLOE_RETURN_IF_ERROR(check_status(nc_inq_vartype(id_, variable.id, &type)));
    FLOE_RETURN_IF_ERROR(check_status(nc_inq_type(id_, type, nullptr, &size)));
    for (const Dimension& dimension : variable.dimensions) {
      size *= dimension.length;
    }
    data_size += size;
  }
  std::error_code error;
  if (const uintmax_t file_size = std::filesystem::file_size(path_, error); !error && file_size < data_size) {
    return make_file_error("the file is truncated: it has {} bytes, but its variables need {}", file_size, data_size);
  }
  return Ok{};
}

std::string InputFile::get_text_attribute(const VariableInfo& variable, const char* name) const {
  nc_type type = NC_NAT;
  size_t length = 0;
  if (nc_inq_att(id_, variable.id, name, &type, &length) != NC_NOERR) {
    return {};
  }
  std::string text;
  if (type == NC_CHAR) {
    std::vector<char> characters(length + 1);
    nc_get_att_text(id_, variable.id, name, characters.data());
    text = characters.data();
  } else if (char* value = nullptr;
             type == NC_STRING && length == 1 && nc_get_att_string(id_, variable.id, name, &value) == NC_NOERR) {
    text = value != nullptr ? value : "";
    nc_free_string(1, &value);
  }
  return absl::AsciiStrToLower(absl::StripAsciiWhitespace(text));
}

std::vector<double> InputFile::get_numeric_attribute(const VariableInfo& variable, const char* name) const {
  size_t length = 0;
  if (nc_inq_attlen(id_, variable.id, name, &length) != NC_NOERR) {
    return {};
  }
  std::vector<double> values(length);
  return nc_get_att_double(id_, variable.id, name, values.data()) == NC_NOERR ? values : std::vector<double>();
}

std::vector<double> InputFile::get_missing_values(const VariableInfo& variable) const {
  nc_type type = NC_NAT;
  nc_inq_vartype(id_, variable.id, &type);
  std::vector<double> values = get_numeric_attribute(variable, "_FillValue");
  if (values.empty()) {
    // The default fill value of float equals that of double.
    values = {type == NC_SHORT ? NC_FILL_SHORT : type == NC_INT ? NC_FILL_INT : NC_FILL_DOUBLE};
  }
  for (const double value : get_numeric_attribute(variable, "missing_value")) {
    // Some files give a float variable a double attribute.
    values.push_back(type == NC_FLOAT ? static_cast<float>(value) : value);
  }
  return values;
}

Result<std::vector<double>> InputFile::read_values(const VariableInfo& variable, const std::vector<size_t>& start,
                                                   const std::vector<size_t>& count) const {
  std::vector<double> values(std::accumulate(count.begin(), count.end(), size_t{1}, std::multiplies()));
  if (const int status = nc_get_vara_double(id_, variable.id, start.data(), count.data(), values.data());
      status != NC_NOERR) {
    return make_file_error("cannot read variable {}: {}", variable.name, nc_strerror(status));
  }
  const auto get_scalar_attribute = [&](const char* name, double default_value) {
    const std::vector<double> attribute = get_numeric_attribute(variable, name);
    return attribute.empty() ? default_value : attribute.front();
  };
  const double scale_factor = get_scalar_attribute("scale_factor", 1);
  const double add_offset = get_scalar_attribute("add_offset", 0);
  const std::vector<double> missing_values = get_missing_values(variable);
  for (double& value : values) {
    const bool is_missing = std::find(missing_values.begin(), missing_values.end(), value) != missing_values.end();
    value = is_missing ? NAN : value * scale_factor + add_offset;
  }
  return values;
}

}  // namespace floe::ocean
