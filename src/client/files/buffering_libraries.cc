#include "client/files/buffering_libraries.h"

#include <algorithm>
#include <array>
#include <vector>

#include "client/interception/import_table.h"

namespace floe {
namespace {

/// Each is a part of a path.
constexpr auto kKnownLibraries = std::to_array<std::string_view>(
    {"linux-vdso", "/ld-linux", "/libc.so",  "/libm.so",     "/libmvec",     "/libdl.",   "/librt.",   "/libpthread",
     "/libnss_",   "/gconv/",   "/libgcc_s", "/libstdc++",   "/libatomic",   "/libasan",  "/libtsan",  "/libubsan",
     "/libgomp",   "/libomp",   "/libiomp",  "/libgfortran", "/libquadmath", "/libfloe.", "/libz.so",  "/libsqlite3",
     "/libnetcdf", "/libhdf5",  "blas",      "lapack",       "/libfftw",     "/libmpi",   "/openmpi/", "/libopen-",
     "pmix",       "/libhwloc", "/hwloc/",   "/ucx/"});

/// Prefixes of the file names of unknown libraries that return no partly encoded stream to their caller. Libraries with
/// a streaming writer to memory, such as libxml2, libyaml and GLib, do not belong here.
constexpr auto kNonEncodingLibraries = std::to_array<std::string_view>(
    {"libpng",         "libjpeg.so",     "libturbojpeg.so", "libtiff.so",   "libgd.so",     "libcairo.so",
     "libfreetype.so", "libplplot",      "libgsl.so",       "libarpack.so", "libsundials_", "libgmp.so",
     "libmpfr.so",     "libudunits2.so", "libX11.so",       "libGL.so",     "libglfw.so",   "libncurses",
     "libtinfo.so",    "libexpat.so",    "libpcre2-",       "libnuma.so"});

struct LoadedObject {
  /// Empty for the program.
  std::string_view path;
  /// Its dynamic symbols, and the libraries that it needs.
  std::string_view names;
};

std::vector<LoadedObject> list_loaded_objects() {
  std::vector<LoadedObject> objects;
  ::dl_iterate_phdr(
      [](dl_phdr_info* object, size_t /*size*/, void* result) {
        static_cast<std::vector<LoadedObject>*>(result)->push_back({object->dlpi_name, get_symbol_names(*object)});
        return 0;
      },
      &objects);
  return objects;
}

/// Whether the program needs `library`, or has loaded it with `dlopen`.
bool is_used_directly(const LoadedObject& library, const std::vector<LoadedObject>& objects) {
  const std::string_view name = library.path.substr(library.path.rfind('/') + 1);
  const auto user = std::ranges::find_if(objects, [&](const LoadedObject& object) {
    return &object != &library && object.names.find(name) != object.names.npos;
  });
  return user == objects.end() || user->path.empty();  // The program is the first object.
}

}  // namespace

bool is_known_library(std::string_view path) {
  return std::ranges::any_of(kKnownLibraries, [&](auto part) { return path.find(part) != path.npos; });
}

bool is_program_object(std::string_view symbol_names) {
  return list_loaded_objects().front().names.data() == symbol_names.data();
}

bool is_unknown_object(std::string_view symbol_names) {
  return std::ranges::any_of(list_loaded_objects(), [&](const LoadedObject& object) {
    return object.names.data() == symbol_names.data() && !object.path.empty() && !is_known_library(object.path);
  });
}

bool is_symbol_imported_by_unknown_library(std::string_view name) {
  const std::vector<LoadedObject> objects = list_loaded_objects();
  return std::ranges::any_of(objects, [&](const LoadedObject& object) {
    return !object.path.empty() && !is_known_library(object.path) && object.names.find(name) != object.names.npos &&
           is_used_directly(object, objects);
  });
}

// zlib is a known library only for its `gzFile`. `deflate` returns its output to the caller.
bool may_use_streaming_encoder() {
  const std::vector<LoadedObject> objects = list_loaded_objects();
  return std::ranges::any_of(objects, [&](const LoadedObject& object) {
    if (object.path.empty()) {
      return object.names.find("deflate") != object.names.npos;
    }
    const std::string_view name = object.path.substr(object.path.rfind('/') + 1);
    return !is_known_library(object.path) && is_used_directly(object, objects) &&
           std::ranges::none_of(kNonEncodingLibraries, [&](auto prefix) { return name.starts_with(prefix); });
  });
}

bool has_unknown_library() { return is_symbol_imported_by_unknown_library(""); }

bool has_unknown_stream_runtime() { return is_symbol_imported("libc++.so", "/libc++"); }

bool has_unknown_descriptor_runtime() {
  const std::string_view names = list_loaded_objects().front().names;
  return names.find("gnu_get_libc_version") != names.npos || names.find("crosscall2") != names.npos;
}

}  // namespace floe
