#include "tests/fuzz/table_mutator.h"

#include <flatbuffers/hash.h>
#include <flatbuffers/idl.h>
#include <flatbuffers/reflection.h>

#include <array>
#include <filesystem>
#include <limits>
#include <map>
#include <vector>

#include "base/pages.h"

namespace floe::fuzz {
namespace {

using Bytes = std::vector<uint8_t>;
using flatbuffers::Table;
using Offset = flatbuffers::Offset<void>;

const reflection::Schema& get_schema() {
  static const reflection::Schema* const schema = [] {
    static flatbuffers::Parser parser;
    std::string includes;
    for (const auto& file : std::filesystem::directory_iterator(FLOE_SCHEMA_DIRECTORY "/wire")) {
      if (file.path().extension() == ".fbs") {
        includes += fmt::format("include \"wire/{}\";\n", file.path().filename().string());
      }
    }
    std::array<const char*, 2> include_paths{FLOE_SCHEMA_DIRECTORY, nullptr};
    FLOE_CHECK(parser.Parse(includes.c_str(), include_paths.data()), "{}", parser.error_);
    parser.Serialize();
    return reflection::GetSchema(parser.builder_.GetBufferPointer());
  }();
  return *schema;
}

const reflection::Object& get_object(const reflection::Type& type) {
  return *get_schema().objects()->Get(type.index());
}

/// The same as wire::get_type_id, for a name that is known only at run time.
wire::TypeId hash_table_name(const flatbuffers::String& name) { return flatbuffers::HashFnv1a<uint32_t>(name.c_str()); }

struct Edit {
  uint8_t operation = 0;
  uint64_t operand = 0;

  int64_t apply_to_integer(int64_t value) const {
    const auto bits = static_cast<uint64_t>(value);
    const uint64_t power = uint64_t{1} << operand % 64;
    const std::array<uint64_t, 8> results{0, bits + 1, bits - 1, operand % 8, UINT64_MAX, power, bits ^ power, operand};
    return static_cast<int64_t>(results[operation % results.size()]);
  }
  double apply_to_real() const {
    using Limits = std::numeric_limits<double>;
    const std::array results{0.0, -1.0, 1e-12, 1.0, 1e18, -1e300, Limits::infinity(), Limits::quiet_NaN()};
    return results[operation % results.size()];
  }
  std::string apply_to_string(const std::string& text) const {
    const std::array<std::string, 4> results{"", text + static_cast<char>(operand), "region",
                                             std::string(operand % 5000, 'x')};
    return results[operation % results.size()];
  }
  /// An element that is added is a copy of another, or `Element()` if there is none.
  template <typename Element>
  void apply_to_vector(std::vector<Element>& elements) const {
    const size_t index = operand % std::max<size_t>(elements.size(), 1);
    if (elements.empty() || operation % 4 == 0) {
      elements.push_back(elements.empty() ? Element() : elements[index]);
    } else if (operation % 4 == 1) {
      elements.erase(elements.begin() + static_cast<ptrdiff_t>(index));
    } else if (operation % 4 == 2) {
      std::swap(elements[index], elements.back());
    } else {
      elements.clear();
    }
  }
};

/// Copies a table. The values that it visits are numbered, and `edits` names those to change.
class TableCopier {
 public:
  explicit TableCopier(std::map<size_t, Edit> edits) : edits_(std::move(edits)) {}

  Buffer copy_root(const reflection::Object& object, const Table* source) {
    builder_.Finish(copy_table(object, source));
    return wire::release_buffer(builder_);
  }
  size_t get_value_count() const { return value_count_; }

 private:
  const Edit* find_next_edit() {
    const auto found = edits_.find(value_count_++);
    return found == edits_.end() ? nullptr : &found->second;
  }

  static bool is_inline(reflection::BaseType base_type, const reflection::Type& type) {
    return flatbuffers::IsScalar(base_type) || (base_type == reflection::Obj && get_object(type).is_struct());
  }
  static size_t get_inline_size(reflection::BaseType base_type, const reflection::Type& type) {
    return flatbuffers::GetTypeSizeInline(base_type, type.index(), get_schema());
  }

  /// A null `source` has no fields.
  Offset copy_table(const reflection::Object& object, const Table* source) {
    std::vector<std::pair<const reflection::Field*, Offset>> references;
    std::vector<std::pair<const reflection::Field*, Bytes>> inline_values;
    for (const reflection::Field* field : *object.fields()) {
      if (is_inline(field->type()->base_type(), *field->type())) {
        inline_values.emplace_back(field, copy_inline_field(*field, source));
      } else {
        references.emplace_back(field, copy_reference(*field, source));
      }
    }
    const flatbuffers::uoffset_t start = builder_.StartTable();
    for (const auto& [field, bytes] : inline_values) {
      builder_.PreAlign(bytes.size(), sizeof(uint64_t));
      builder_.PushBytes(bytes.data(), bytes.size());
      builder_.TrackField(field->offset(), builder_.GetSize());
    }
    for (const auto& [field, offset] : references) {
      builder_.AddOffset(field->offset(), offset);
    }
    return builder_.EndTable(start);
  }

  Bytes copy_inline_field(const reflection::Field& field, const Table* source) {
    const reflection::BaseType base_type = field.type()->base_type();
    Bytes bytes(get_inline_size(base_type, *field.type()));
    if (const uint8_t* stored = source == nullptr ? nullptr : source->GetAddressOf(field.offset())) {
      std::copy_n(stored, bytes.size(), bytes.begin());
    } else if (flatbuffers::IsFloat(base_type)) {
      flatbuffers::SetAnyValueF(base_type, bytes.data(), field.default_real());
    } else if (flatbuffers::IsScalar(base_type)) {
      flatbuffers::SetAnyValueI(base_type, bytes.data(), field.default_integer());
    }
    edit_inline_value(base_type, *field.type(), bytes.data());
    return bytes;
  }

  void edit_inline_value(reflection::BaseType base_type, const reflection::Type& type, uint8_t* value) {
    if (base_type == reflection::Obj) {
      for (const reflection::Field* field : *get_object(type).fields()) {
        edit_inline_value(field->type()->base_type(), *field->type(), value + field->offset());
      }
    } else if (const Edit* edit = find_next_edit(); edit != nullptr && flatbuffers::IsFloat(base_type)) {
      flatbuffers::SetAnyValueF(base_type, value, edit->apply_to_real());
    } else if (edit != nullptr) {
      flatbuffers::SetAnyValueI(base_type, value, edit->apply_to_integer(flatbuffers::GetAnyValueI(base_type, value)));
    }
  }

  Offset copy_reference(const reflection::Field& field, const Table* source) {
    const void* target = source == nullptr ? nullptr : source->GetPointer<const void*>(field.offset());
    const reflection::Type& type = *field.type();
    if (type.base_type() == reflection::Vector) {
      return is_inline(type.element(), type) ? copy_inline_vector(type, target) : copy_reference_vector(type, target);
    }
    if (type.base_type() == reflection::Obj && (target == nullptr) == (find_next_edit() == nullptr)) {
      return {};
    }
    return copy_string_or_table(type.base_type(), type, target);
  }

  Offset copy_string_or_table(reflection::BaseType base_type, const reflection::Type& type, const void* source) {
    if (base_type == reflection::Obj) {
      return copy_table(get_object(type), static_cast<const Table*>(source));
    }
    FLOE_CHECK(base_type == reflection::String, "base type {} is not supported", static_cast<int>(base_type));
    const std::string text = flatbuffers::GetString(static_cast<const flatbuffers::String*>(source));
    const Edit* edit = find_next_edit();
    return builder_.CreateString(edit == nullptr ? text : edit->apply_to_string(text)).Union();
  }

  Offset copy_reference_vector(const reflection::Type& type, const void* source) {
    std::vector<const void*> elements;
    if (const auto* vector = static_cast<const flatbuffers::Vector<flatbuffers::Offset<Table>>*>(source)) {
      std::ranges::copy_n(vector->begin(), vector->size(), std::back_inserter(elements));
    }
    if (const Edit* edit = find_next_edit()) {
      edit->apply_to_vector(elements);
    }
    std::vector<Offset> offsets;
    offsets.reserve(elements.size());
    for (const void* element : elements) {
      offsets.push_back(copy_string_or_table(type.element(), type, element));
    }
    return builder_.CreateVector(offsets).Union();
  }

  Offset copy_inline_vector(const reflection::Type& type, const void* source) {
    // Opaque bytes would otherwise attract most of the edits.
    constexpr size_t kMaxEditedElementCount = 8;
    const size_t size = get_inline_size(type.element(), type);
    const auto* vector = static_cast<const flatbuffers::VectorOfAny*>(source);
    std::vector<Bytes> elements;
    for (size_t index = 0; vector != nullptr && index < vector->size(); ++index) {
      elements.emplace_back(vector->Data() + index * size, vector->Data() + (index + 1) * size);
    }
    if (const Edit* edit = find_next_edit()) {
      edit->apply_to_vector(elements);
    }
    Bytes bytes;
    for (size_t index = 0; index < elements.size(); ++index) {
      elements[index].resize(size);
      if (index < kMaxEditedElementCount) {
        edit_inline_value(type.element(), type, elements[index].data());
      }
      std::ranges::copy(elements[index], std::back_inserter(bytes));
    }
    builder_.PreAlign(bytes.size(), sizeof(uint64_t));
    builder_.StartVector(bytes.size(), 1);
    if (!bytes.empty()) {
      builder_.PushBytes(bytes.data(), bytes.size());
    }
    return builder_.EndVector(elements.size());
  }

  std::map<size_t, Edit> edits_;
  size_t value_count_ = 0;
  flatbuffers::FlatBufferBuilder builder_;
};

}  // namespace

std::string_view get_table_name(wire::TypeId type) {
  for (const reflection::Object* object : *get_schema().objects()) {
    if (hash_table_name(*object->name()) == type) {
      return object->name()->string_view();
    }
  }
  FLOE_CHECK(false, "no table has type id {:#x}", type);
  return {};
}

Buffer mutate_table(std::string_view table_name, std::span<const std::byte> table, InputReader& input) {
  const reflection::Object& object = *get_schema().objects()->LookupByKey(std::string(table_name).c_str());
  const Buffer aligned_table = Buffer::copy_from(table);
  const auto* root = flatbuffers::GetRoot<Table>(aligned_table.data());
  TableCopier counter({});
  counter.copy_root(object, root);

  std::map<size_t, Edit> edits;
  for (size_t count = input.read_choice(5); count > 0; --count) {
    // An edit that adds an element makes the count of values grow.
    Edit& edit = edits[input.read_integer<uint16_t>() % (counter.get_value_count() + edits.size() * 2 + 1)];
    edit.operation = input.read_integer<uint8_t>();
    edit.operand = input.read_integer<uint64_t>();
  }
  const Buffer result = TableCopier(std::move(edits)).copy_root(object, root);
  return input.read_choice(16) == 1 ? mutate_bytes(result.span(), input) : result;
}

Buffer mutate_bytes(std::span<const std::byte> bytes, InputReader& input) {
  std::vector<std::byte> result(bytes.begin(), bytes.end());
  if (input.read_choice(4) == 1) {
    result.resize(input.read_integer<uint16_t>() % (bytes.size() + 2 * kPageSize));
  }
  for (size_t count = input.read_choice(4); count > 0 && !result.empty(); --count) {
    const size_t index = input.read_integer<uint16_t>() % result.size();
    result[index] = std::byte{input.read_integer<uint8_t>()};
  }
  return Buffer::copy_from(std::span(result));
}

}  // namespace floe::fuzz
