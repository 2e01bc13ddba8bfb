// A library may hold records in a buffer of its own, above a stream or a descriptor. A library is *unknown* if the
// program links or loads it directly, and it is not on the list of those that have no such buffer or that libfloe
// flushes.
#pragma once

#include <string_view>

namespace floe {

bool is_known_library(std::string_view path);
// For `redirect_imports`. Unlike the others, the second also accepts a library that is not used directly.
bool is_program_object(std::string_view symbol_names);
bool is_unknown_object(std::string_view symbol_names);

bool has_unknown_library();
bool is_symbol_imported_by_unknown_library(std::string_view name);

/// Whether a library may hold records and return their encoded bytes to the program, which writes them itself. That is
/// assumed of every unknown library that is not on an allow list.
bool may_use_streaming_encoder();

/// Whether the program uses the C++ streams of libc++, which buffer text above a C stream.
bool has_unknown_stream_runtime();
/// Whether it has a runtime that buffers above plain descriptors, as Rust and Go do.
bool has_unknown_descriptor_runtime();

}  // namespace floe
