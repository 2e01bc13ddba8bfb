#include "ocean/io/classic_header.h"

#include <netcdf.h>

#include <algorithm>
#include <vector>

namespace floe::ocean {
namespace {

constexpr int kWordSize = 4;

uint64_t pad_to_word(uint64_t size) { return (size + kWordSize - 1) / kWordSize * kWordSize; }

/// Reads the big-endian fields of a header. Fields beyond the end of the file are 0.
class HeaderReader {
 public:
  explicit HeaderReader(std::istream& file) : file_(file), version_(read_integer(kWordSize) & 0xFFU) {}

  uint64_t get_position() const { return position_; }
  uint64_t read_count() { return read_integer(version_ == 5 ? 2 * kWordSize : kWordSize); }
  uint64_t read_offset() { return read_integer(version_ == 1 ? kWordSize : 2 * kWordSize); }
  uint64_t read_type_size() { return nctypelen(static_cast<nc_type>(read_integer(kWordSize))); }
  void skip_name() { skip_bytes(read_count()); }

  uint64_t read_list_length() {
    skip_bytes(kWordSize);
    return read_count();
  }

  void skip_attributes() {
    for (uint64_t count = read_list_length(); count > 0; --count) {
      skip_name();
      const uint64_t type_size = read_type_size();
      skip_bytes(type_size * read_count());
    }
  }

 private:
  void skip_bytes(uint64_t size) {
    position_ += pad_to_word(size);
    file_.seekg(static_cast<std::streamoff>(position_));
  }

  uint64_t read_integer(int size) {
    uint64_t value = 0;
    for (int index = 0; index < size; ++index, ++position_) {
      value = value << 8U | static_cast<uint64_t>(std::max(file_.get(), 0));
    }
    return value;
  }

  std::istream& file_;
  uint64_t position_ = 0;
  uint64_t version_;
};

}  // namespace

uint64_t read_classic_file_size(std::istream& file) {
  HeaderReader header(file);
  const uint64_t record_count = header.read_count();
  std::vector<uint64_t> dimension_lengths(header.read_list_length());  // 0 for the record dimension.
  for (uint64_t& length : dimension_lengths) {
    header.skip_name();
    length = header.read_count();
  }
  header.skip_attributes();

  uint64_t fixed_data_end = 0;
  uint64_t first_record_end = 0;
  uint64_t record_size = 0;
  for (uint64_t variable_count = header.read_list_length(); variable_count > 0; --variable_count) {
    header.skip_name();
    bool has_records = false;
    uint64_t size = 1;
    for (uint64_t rank = header.read_count(); rank > 0; --rank) {
      const uint64_t length = dimension_lengths.at(header.read_count());
      has_records |= length == 0;
      size *= std::max<uint64_t>(length, 1);
    }
    header.skip_attributes();
    size *= header.read_type_size();
    header.read_count();  // The padded size, which saturates at 4 GiB.
    uint64_t& end = has_records ? first_record_end : fixed_data_end;
    end = std::max(end, header.read_offset() + size);
    if (has_records) {
      // The records of a sole record variable are not padded.
      record_size = record_size == 0 ? size : pad_to_word(record_size) + pad_to_word(size);
    }
  }
  const uint64_t last_record_end = record_count == 0 ? 0 : first_record_end + (record_count - 1) * record_size;
  return std::max({header.get_position(), fixed_data_end, last_record_end});
}

}  // namespace floe::ocean
