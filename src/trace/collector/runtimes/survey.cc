#include "trace/collector/runtimes/survey.h"

#include <set>

#include "trace/collector/deputy/files.h"
#include "trace/collector/proc.h"
#include "trace/collector/runtimes/go_plan.h"
#include "trace/collector/runtimes/openssl_plan.h"

namespace stitch {
namespace {

void Survey(Prober& prober, const Descriptor& file, const std::string& path,
            std::map<std::string, std::string>& found) {
  const auto check = [&](std::string_view what, const std::function<void()>& plan) {
    std::string& why = found[fmt::format("{} {}", what, path)];
    try {
      plan();
    } catch (const Error& error) {
      why = error.what();
    }
  };
  ElfImage image(file);
  if (IsGo(image)) {
    check("the goroutines and TLS of", [&] {
      const GoPlan plan = PlanProbes(*GoProgram::Open(std::move(image)));
      prober.NeedsGuard(file, prober.TieOfGo());
      if (!plan.unknown.empty()) throw Error("it has an unknown version of {}", plan.unknown[0]);
    });
  } else if (IsLibssl(path) || !image.Exported(kOpenSslMark).code.empty()) {
    check("the TLS of", [&] {
      PlanOpenSslProbes(std::move(image));
      prober.NeedsGuard(file, Prober::Tie::kProcess);
    });
  }
}

}  // namespace

std::map<std::string, std::string> SurveyProbedCode(Prober& prober) {
  std::map<std::string, std::string> found;
  std::set<std::string> seen;
  for (const std::filesystem::path& folder : AllProcessFolders()) {
    const std::string program = ReadTracedLink(folder / "exe");
    for (const Mapping& code : MappedCode(folder)) {
      if ((code.path != program && !IsLibssl(code.path)) || seen.contains(code.inode)) continue;
      const auto file = OpenTraced(code.path == program ? folder / "exe" : FileOf(folder, code));
      if (!file) continue;  // The process has ended, or is another user's.
      seen.insert(code.inode);
      Survey(prober, *file, code.path, found);
    }
  }
  return found;
}

}  // namespace stitch
