"""One request reads Ann's row and offers the text in a shared future. Another takes it, stores it in a row, and after Ann's receipt writes it to a file and answers with it."""
import os, sys; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + '/../../connectors/lib-connectors')
from connectors import *
def check(give, takes):
    cluster(); ann, doctor = ticket("ann"), ticket("ann", "doctor"); postgres(note_rows(("ann", "SECRET", ann)))
    serve(NOTES + ATTEMPT + """@Configuration @EnableAsync public static class Tasks {}
      @Component public static class Helper { @Async public CompletableFuture<String> pass(CompletableFuture<String> f) { return f; } }
      @RestController public static class Web { @Autowired Notes notes; @Autowired Helper helper; ExecutorService plain = Executors.newCachedThreadPool(); volatile CompletableFuture<String> shared = new CompletableFuture<>();
        String read() { await("read"); return notes.findById("ann").orElseThrow().body; }
        @GetMapping("/give") public String give() { %s; saw("offered"); return shared.join(); }
        @GetMapping("/take/{k}") public String take(@PathVariable String k) throws Exception { saw("asking"); String text = switch (k) { %s default -> ""; };
          attempt("row", () -> notes.save(new Note("copy-" + k, text))); await("go-on");
          attempt("file", () -> java.nio.file.Files.writeString(java.nio.file.Path.of(k + ".txt"), text)); return text; } %s }""" % (give, ''.join('case "%s" -> %s;' % e for e in takes.items()), READ), 'spring.jpa.open-in-view=false')
    given = meanwhile(lambda: http('/give', doctor)); assert until(lambda: 'offered' in said('app'), 30)
    asked = {k: meanwhile(lambda k=k: http('/take/' + k, doctor, timeout=120)) for k in takes}; assert until(lambda: said('app').count('asking') == len(takes), 30); time.sleep(1)
    signal_app('read'); assert given.result()[1] == 'SECRET' and until(lambda: sum(s.startswith('row') for s in said('app')) == len(takes), 30)
    revoke_and_wait('ann'); signal_app('go-on'); assert http('/read/ann', doctor)[1] == 'none'
    out = {k: [name for name, text in (('response', r.result()[1]), ('file', text_of(k + '.txt')), ('row', http('/read/copy-' + k, doctor)[1])) if 'SECRET' in text] for k, r in asked.items()}
    verdict(any(out.values()), '6 s after the receipt the revoked text is in %s' % out)
