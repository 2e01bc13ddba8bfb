#include "client/interception/import_table.h"

#include <sys/mman.h>

#include <algorithm>
#include <atomic>

#include "base/pages.h"
#include "base/system_error.h"
#include "client/interception/loaded_libraries.h"

namespace floe {
namespace {

const ElfW(Phdr) * find_header(const dl_phdr_info& object, ElfW(Word) type) {
  const std::span headers(object.dlpi_phdr, object.dlpi_phnum);
  const auto header = std::ranges::find(headers, type, &ElfW(Phdr)::p_type);
  return header != headers.end() ? &*header : nullptr;
}

const ElfW(Dyn) * find_dynamic_section(const dl_phdr_info& object) {
  const ElfW(Phdr)* header = find_header(object, PT_DYNAMIC);
  return header != nullptr ? reinterpret_cast<const ElfW(Dyn)*>(object.dlpi_addr + header->p_vaddr) : nullptr;
}

template <typename Entry>
std::span<const Entry> find_dynamic_table(const dl_phdr_info& object, int address_tag, int size_tag) {
  uintptr_t address = 0;
  size_t size = 0;
  for (const auto* entry = find_dynamic_section(object); entry != nullptr && entry->d_tag != DT_NULL; ++entry) {
    address = entry->d_tag == address_tag ? entry->d_un.d_ptr : address;
    size = entry->d_tag == size_tag ? entry->d_un.d_val : size;
  }
  address += address < object.dlpi_addr ? object.dlpi_addr : 0;  // A read-only dynamic section is not relocated.
  return {reinterpret_cast<const Entry*>(address), size / sizeof(Entry)};
}

Result<> write_import_slot(const dl_phdr_info& object, uintptr_t offset, uintptr_t value) {
  const std::atomic_ref slot(*reinterpret_cast<uintptr_t*>(object.dlpi_addr + offset));
  if (slot == value) {
    return Ok{};
  }
  // The loader has protected the pages that PT_GNU_RELRO covers to their end.
  const ElfW(Phdr)* header = find_header(object, PT_GNU_RELRO);
  const bool is_read_only = header != nullptr && offset / kPageSize >= header->p_vaddr / kPageSize &&
                            offset / kPageSize < (header->p_vaddr + header->p_memsz) / kPageSize;
  void* const page = reinterpret_cast<void*>(object.dlpi_addr + offset / kPageSize * kPageSize);
  if (is_read_only && ::mprotect(page, kPageSize, PROT_READ | PROT_WRITE) != 0) {
    return make_system_error("cannot change the import table of \"{}\"", object.dlpi_name);
  }
  slot = value;
  if (is_read_only) {
    ::mprotect(page, kPageSize, PROT_READ);
  }
  return Ok{};
}

Result<> redirect_object_imports(const dl_phdr_info& object, std::span<const Redirection> redirections) {
  constexpr auto kSlotTypes =
      std::to_array<uint64_t>({R_X86_64_JUMP_SLOT, R_X86_64_GLOB_DAT, R_AARCH64_JUMP_SLOT, R_AARCH64_GLOB_DAT});
  const char* names = get_symbol_names(object).data();
  const auto* symbols = find_dynamic_table<ElfW(Sym)>(object, DT_SYMTAB, DT_SYMENT).data();
  for (const auto& [address_tag, size_tag] : {std::pair(DT_JMPREL, DT_PLTRELSZ), std::pair(DT_RELA, DT_RELASZ)}) {
    for (const ElfW(Rela) & relocation : find_dynamic_table<ElfW(Rela)>(object, address_tag, size_tag)) {
      // A symbol with a value is the address of the function for all objects, so libfloe would call itself.
      const ElfW(Sym)& symbol = symbols[ELF64_R_SYM(relocation.r_info)];
      if (std::ranges::count(kSlotTypes, ELF64_R_TYPE(relocation.r_info)) == 0 || symbol.st_value != 0) {
        continue;
      }
      const auto found = std::ranges::find(redirections, std::string_view(names + symbol.st_name), &Redirection::name);
      if (found != redirections.end()) {
        FLOE_RETURN_IF_ERROR(write_import_slot(object, relocation.r_offset, found->replacement));
      }
    }
  }
  return Ok{};
}

}  // namespace

std::string_view get_symbol_names(const dl_phdr_info& object) {
  const std::span<const char> names = find_dynamic_table<char>(object, DT_STRTAB, DT_STRSZ);
  return {names.data(), names.size()};
}

bool is_floe_library(const dl_phdr_info& object) { return find_dynamic_section(object) == &_DYNAMIC[0]; }

bool is_symbol_imported(std::string_view text, std::string_view library_name) {
  auto has_symbol = [&](const dl_phdr_info& object) {
    return !is_floe_library(object) &&
           std::string_view(object.dlpi_name).find(library_name) == std::string_view::npos &&
           get_symbol_names(object).find(text) != std::string_view::npos;
  };
  return ::dl_iterate_phdr(
             [](dl_phdr_info* object, size_t /*size*/, void* test) {
               return static_cast<int>((*static_cast<decltype(has_symbol)*>(test))(*object));
             },
             &has_symbol) != 0;
}

// dl_iterate_phdr also lists an object that another thread is relocating, but `dlopen` waits for that.
Result<> redirect_imports(std::span<const Redirection> redirections, bool (*is_selected)(std::string_view names)) {
  Result<> result = Ok{};
  link_map* map = nullptr;
  std::function<void(const dl_phdr_info&)> visit_object = [&](const dl_phdr_info& object) {
    if (result && find_dynamic_section(object) == map->l_ld && !is_floe_library(object) &&
        is_selected(get_symbol_names(object))) {
      result = redirect_object_imports(object, redirections);
    }
  };
  const auto visit_library = [&](void* library) {
    ::dlinfo(library, RTLD_DI_LINKMAP, static_cast<void*>(&map));
    ::dl_iterate_phdr(
        [](dl_phdr_info* object, size_t /*size*/, void* visit) {
          (*static_cast<decltype(visit_object)*>(visit))(*object);
          return 0;
        },
        &visit_object);
  };
  visit_library(::dlopen(nullptr, RTLD_LAZY));
  visit_loaded_libraries(visit_library);
  return result;
}

}  // namespace floe
