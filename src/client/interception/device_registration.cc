#include "client/interception/device_registration.h"

#include <array>
#include <atomic>
#include <cerrno>
#include <cstdio>
#include <set>
#include <utility>
#include <vector>

#include "client/interception/import_table.h"
#include "client/interception/loaded_libraries.h"
#include "client/interception/space_pointers.h"

namespace floe {
namespace {

struct RegistrationFunction {
  const char* name;
  size_t address_index;
  long failure_result;  ///< A null pointer, or the "invalid value" of CUDA and HIP.
};

constexpr auto kFunctions = std::to_array<RegistrationFunction>({{"ibv_reg_mr", 1, 0},
                                                                 {"ibv_reg_mr_iova", 1, 0},
                                                                 {"ibv_reg_mr_iova2", 1, 0},
                                                                 {"cudaHostRegister", 0, 1},
                                                                 {"cuMemHostRegister_v2", 0, 1},
                                                                 {"hipHostRegister", 0, 1}});

/// Each of `kFunctions` has at most five parameters, all integers or pointers, and ignores the surplus registers.
using AnyFunction = long (*)(void*, void*, void*, void*, void*);

std::array<std::atomic<AnyFunction>, kFunctions.size()> original_functions{};

template <size_t Index>
long register_memory(void* first, void* second, void* third, void* fourth, void* fifth) {
  constexpr RegistrationFunction kFunction = kFunctions[Index];
  if (!is_in_space(kFunction.address_index == 0 ? first : second)) {
    return original_functions[Index].load()(first, second, third, fourth, fifth);
  }
  std::fprintf(stderr, "libfloe: %s cannot register a region; copy the data through private memory\n", kFunction.name);
  errno = EINVAL;
  return kFunction.failure_result;
}

template <size_t... Indexes>
constexpr auto list_replacements(std::index_sequence<Indexes...> /*indexes*/) {
  return std::array<AnyFunction, sizeof...(Indexes)>{&register_memory<Indexes>...};
}

}  // namespace

Result<> redirect_device_registration() {
  static std::atomic<uint64_t> redirected_load_count = 0;
  const uint64_t load_count = count_library_loads();
  if (redirected_load_count == load_count) {
    return Ok{};
  }
  std::array<std::set<void*>, kFunctions.size()> definitions;
  visit_loaded_libraries([&](void* library) {
    for (size_t index = 0; index < kFunctions.size(); ++index) {
      if (void* const definition = ::dlsym(library, kFunctions[index].name)) {
        definitions[index].insert(definition);
      }
    }
  });
  constexpr auto kReplacements = list_replacements(std::make_index_sequence<kFunctions.size()>());
  std::vector<Redirection> redirections;
  for (size_t index = 0; index < kFunctions.size(); ++index) {
    // Of several definitions, it is unknown which one each object is bound to.
    if (definitions[index].size() == 1) {
      original_functions[index] = reinterpret_cast<AnyFunction>(*definitions[index].begin());
      redirections.emplace_back(kFunctions[index].name, kReplacements[index]);
    }
  }
  if (!redirections.empty()) {
    FLOE_RETURN_IF_ERROR(redirect_imports(redirections, [](std::string_view /*names*/) { return true; }));
  }
  redirected_load_count = load_count;
  return Ok{};
}

}  // namespace floe
