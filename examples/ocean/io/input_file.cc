#include "ocean/io/input_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <netcdf.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <fstream>
#include <functional>
#include <map>
#include <numeric>

#include "ocean/io/classic_header.h"

namespace floe::ocean {
namespace {

bool is_floating_point(nc_type type) { return type == NC_FLOAT || type == NC_DOUBLE; }

/// Returns what the library stores for an unwritten value. By convention, every value of a byte type is valid.
double get_default_fill_value(nc_type type) {
  const std::map<nc_type, double> values = {
      {NC_SHORT, NC_FILL_SHORT}, {NC_USHORT, NC_FILL_USHORT}, {NC_INT, NC_FILL_INT},     {NC_UINT, NC_FILL_UINT},
      {NC_INT64, NC_FILL_INT64}, {NC_UINT64, NC_FILL_UINT64}, {NC_FLOAT, NC_FILL_FLOAT}, {NC_DOUBLE, NC_FILL_DOUBLE}};
  return values.contains(type) ? values.at(type) : NAN;
}

/// Converts an attribute's `value` for comparison with packed values. Some files give a float variable a double
/// attribute.
double convert_to_packed(double value, const VariableInfo& variable, const ValueEncoding& encoding) {
  return variable.type == NC_FLOAT ? static_cast<float>(value) : encoding.apply_signedness(value);
}

/// Returns the spelling that `variable` has for the attribute `name`. An exact match precedes one in another case.
std::string find_attribute_name(int file_id, const VariableInfo& variable, const std::string& name) {
  std::string spelling = name;
  std::array<char, NC_MAX_NAME + 1> candidate{};
  int count = 0;
  nc_inq_varnatts(file_id, variable.id, &count);
  for (int index = 0; index < count && nc_inq_attname(file_id, variable.id, index, candidate.data()) == NC_NOERR;
       ++index) {
    if (name == candidate.data()) {
      return name;
    }
    if (absl::EqualsIgnoreCase(name, candidate.data())) {
      spelling = candidate.data();
    }
  }
  return spelling;
}

/// Returns NC_NAT if `variable` has no attribute `name`.
nc_type get_attribute_type(int file_id, const VariableInfo& variable, const std::string& name) {
  nc_type type = NC_NAT;
  nc_inq_atttype(file_id, variable.id, find_attribute_name(file_id, variable, name).c_str(), &type);
  return type;
}

}  // namespace

Result<std::vector<std::unique_ptr<InputFile>>> InputFile::open_all(const std::vector<std::filesystem::path>& paths) {
  std::vector<std::unique_ptr<InputFile>> files;
  for (const std::filesystem::path& path : paths) {
    Result<std::unique_ptr<InputFile>> file = open(path);
    FLOE_RETURN_IF_ERROR(file);
    files.push_back(*std::move(file));
  }
  return files;
}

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
    nc_type type = NC_NAT;
    FLOE_RETURN_IF_ERROR(check_status(nc_inq_var(id_, id, name.data(), &type, &rank, nullptr, nullptr)));
    VariableInfo& variable = variables_.emplace_back(VariableInfo{id, name.data(), type});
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

// HDF5 checks the size of the other formats.
Result<> InputFile::check_file_size() const {
  int format = 0;
  FLOE_RETURN_IF_ERROR(check_status(nc_inq_format_extended(id_, &format, nullptr)));
  if (format != NC_FORMATX_NC3) {
    return Ok{};
  }
  std::ifstream stream(path_, std::ios::binary);
  const uint64_t data_size = read_classic_file_size(stream);
  std::error_code error;
  if (const uintmax_t file_size = std::filesystem::file_size(path_, error); !error && file_size < data_size) {
    return make_file_error("the file is truncated: it has {} bytes, but its variables need {}", file_size, data_size);
  }
  return Ok{};
}

std::string InputFile::get_text_attribute(const VariableInfo& variable, const char* name) const {
  return absl::AsciiStrToLower(get_cased_attribute(variable, name));
}

std::string InputFile::get_cased_attribute(const VariableInfo& variable, const char* name) const {
  const std::string spelling = find_attribute_name(id_, variable, name);
  nc_type type = NC_NAT;
  size_t length = 0;
  if (nc_inq_att(id_, variable.id, spelling.c_str(), &type, &length) != NC_NOERR) {
    return {};
  }
  std::string text;
  if (type == NC_CHAR) {
    std::vector<char> characters(length + 1);
    nc_get_att_text(id_, variable.id, spelling.c_str(), characters.data());
    text = characters.data();
  } else if (char* value = nullptr; type == NC_STRING && length == 1 &&
                                    nc_get_att_string(id_, variable.id, spelling.c_str(), &value) == NC_NOERR) {
    text = value != nullptr ? value : "";
    nc_free_string(1, &value);
  }
  return std::string(absl::StripAsciiWhitespace(text));
}

Result<std::vector<double>> InputFile::read_numeric_attribute(const VariableInfo& variable, const char* name) const {
  const std::string spelling = find_attribute_name(id_, variable, name);
  std::vector<double> values;
  nc_type type = NC_NAT;
  size_t length = 0;
  if (nc_inq_att(id_, variable.id, spelling.c_str(), &type, &length) != NC_NOERR) {
    return values;
  }
  if (type != NC_CHAR && type != NC_STRING) {
    values.resize(length);
    FLOE_RETURN_IF_ERROR(check_status(nc_get_att_double(id_, variable.id, spelling.c_str(), values.data())));
    return values;
  }
  const std::string text = get_text_attribute(variable, name);
  for (const auto word : absl::StrSplit(text, absl::ByAnyChar(" ,"), absl::SkipEmpty())) {
    if (!absl::SimpleAtod(word, &values.emplace_back())) {
      return make_file_error("attribute {} of variable {} is '{}'; expected a number", name, variable.name, text);
    }
  }
  return values;
}

Result<ValueEncoding> InputFile::read_encoding(const VariableInfo& variable) const {
  ValueEncoding encoding;
  if (get_text_attribute(variable, "_Unsigned") == "true" && !is_floating_point(variable.type)) {
    encoding.unsigned_modulus = std::pow(256.0, nctypelen(variable.type));
  }
  if (get_text_attribute(variable, "_Unsigned") == "false" &&
      std::ranges::count(std::array{NC_UBYTE, NC_USHORT, NC_UINT}, variable.type) > 0) {
    encoding.signed_modulus = std::pow(256.0, nctypelen(variable.type));
  }
  // The classic formats have no unsigned byte, and mark one by a valid range beyond that of a signed byte.
  for (const char* name : {"valid_max", "valid_range"}) {
    if (const nc_type type = get_attribute_type(id_, variable, name);
        variable.type == NC_BYTE && type != NC_NAT && !is_floating_point(type)) {
      const Result<std::vector<double>> bounds = read_numeric_attribute(variable, name);
      if (bounds && !bounds->empty() && bounds->front() >= 0 && bounds->back() > NC_MAX_BYTE) {
        encoding.unsigned_modulus = NC_MAX_UBYTE + 1;
      }
    }
  }
  // The default fill value of a signed type is in the middle of the unsigned range, and the other way round.
  double fill_value =
      encoding.unsigned_modulus == 0 && encoding.signed_modulus == 0 ? get_default_fill_value(variable.type) : NAN;
  for (const auto& [name, destination] :
       {std::pair("scale_factor", &encoding.scale_factor), std::pair("add_offset", &encoding.add_offset),
        std::pair("_FillValue", &fill_value)}) {
    const Result<std::vector<double>> values = read_numeric_attribute(variable, name);
    FLOE_RETURN_IF_ERROR(values);
    *destination = values->empty() ? *destination : values->front();
  }
  Result<std::vector<double>> missing_values = read_numeric_attribute(variable, "missing_value");
  FLOE_RETURN_IF_ERROR(missing_values);
  encoding.has_float_missing_values =
      variable.type == NC_DOUBLE && get_attribute_type(id_, variable, "missing_value") == NC_FLOAT;
  missing_values->push_back(fill_value);
  for (const double value : *missing_values) {
    encoding.missing_values.push_back(convert_to_packed(value, variable, encoding));
  }
  // A coordinate has no missing values, and tools that shift longitudes leave its range unchanged.
  if (variable.dimensions.size() > 1) {
    FLOE_RETURN_IF_ERROR(read_valid_ranges(variable, encoding));
  }
  return encoding;
}

Result<> InputFile::read_valid_ranges(const VariableInfo& variable, ValueEncoding& encoding) const {
  const bool is_packed = !is_floating_point(variable.type) && (encoding.scale_factor != 1 || encoding.add_offset != 0);
  for (const std::string name : {"valid_min", "valid_max", "valid_range"}) {
    const nc_type type = get_attribute_type(id_, variable, name);
    if (type == NC_NAT) {
      continue;
    }
    const Result<std::vector<double>> bounds = read_numeric_attribute(variable, name.c_str());
    FLOE_RETURN_IF_ERROR(bounds);
    if (const size_t expected_count = name == "valid_range" ? 2 : 1; bounds->size() != expected_count) {
      return make_file_error("attribute {} of variable {} has {} values; expected {}", name, variable.name,
                             bounds->size(), expected_count);
    }
    // CF bounds the packed integers. Older files, such as NCEP's, give floating-point bounds of the unpacked values.
    const bool is_unpacked = is_packed && is_floating_point(type);
    const double rounding_error = std::abs(encoding.scale_factor) / 2;
    ValidRange& range = is_unpacked ? encoding.unpacked_range : encoding.packed_range;
    if (name != "valid_max") {
      range.min =
          is_unpacked ? bounds->front() - rounding_error : convert_to_packed(bounds->front(), variable, encoding);
    }
    if (name != "valid_min") {
      range.max = is_unpacked ? bounds->back() + rounding_error : convert_to_packed(bounds->back(), variable, encoding);
    }
  }
  return Ok{};
}

Result<std::vector<double>> InputFile::read_values(const VariableInfo& variable, const std::vector<size_t>& start,
                                                   const std::vector<size_t>& count) const {
  std::vector<double> values(std::accumulate(count.begin(), count.end(), size_t{1}, std::multiplies()));
  if (const int status = nc_get_vara_double(id_, variable.id, start.data(), count.data(), values.data());
      status != NC_NOERR) {
    return make_file_error("cannot read variable {}: {}", variable.name, nc_strerror(status));
  }
  const Result<ValueEncoding> encoding = read_encoding(variable);
  FLOE_RETURN_IF_ERROR(encoding);
  for (double& value : values) {
    value = encoding->decode_value(value);
  }
  return values;
}

}  // namespace floe::ocean
