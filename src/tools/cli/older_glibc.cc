// The compiler's static runtime calls two functions that came with glibc 2.35 and 2.36. Having them
// here lets the program start on 2.34, as in RHEL 9 and Amazon Linux 2023.
#include <dlfcn.h>
#include <link.h>
#include <sys/random.h>

#include <cstdint>
#include <cstdlib>
#include <span>

namespace {

struct Search {
  uintptr_t address;
  dl_find_object* result;
};

// The unwinder reads only `dlfo_eh_frame`: where the table is for the object that has the address.
int Visit(dl_phdr_info* object, size_t /*size*/, void* data) {
  const Search& search = *static_cast<Search*>(data);
  bool inside = false;
  uintptr_t table = 0;
  for (const ElfW(Phdr) & segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
    const uintptr_t start = object->dlpi_addr + segment.p_vaddr;
    if (segment.p_type == PT_GNU_EH_FRAME) table = start;
    if (segment.p_type == PT_LOAD && search.address - start < segment.p_memsz) inside = true;
  }
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  if (inside) *search.result = {.dlfo_eh_frame = reinterpret_cast<void*>(table)};
  return inside ? 1 : 0;
}

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier,readability-*): the C library's names.
extern "C" int _dl_find_object(void* address, dl_find_object* result) noexcept {
  Search search{reinterpret_cast<uintptr_t>(address), result};
  return dl_iterate_phdr(Visit, &search) == 1 ? 0 : -1;
}

extern "C" uint32_t arc4random() noexcept {
  uint32_t number = 0;
  if (getrandom(&number, sizeof number, 0) != sizeof number) std::abort();
  return number;
}
// NOLINTEND(bugprone-reserved-identifier,readability-*)
